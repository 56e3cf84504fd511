# The uneven end of a burst

## Problem

At full size, the [ramp and the end](time-breakdown.md) were 0.32 s of a checkpoint of 0.90 s. All times here are virtual, from `shinglefs-sim main-job`: a scale model without CPU time, 8% full and **not aged**.
A figure is the mean and the worst of the checkpoints after the first, in ms. R is the round trip. *Alone* means `--background-mounts 0`.

A trace of each grant, each durable stripe and each drive's batches gave this for 25603602, beside readers and churn:

| | 20 x 6 drives, R = 2 | 40 x 12 drives, 16 mounts, R = 6 |
|---|---|---|
| The median drive begins | 37 to 40 | 67 to 68 |
| It writes, seeks and flushes for | 445 to 455 | 440 to 450 |
| It is idle in between for | 0 | 0 |
| The last drive ends later than that one, by | 39 to 115 | 59 to 124 |
| The last commit and the renames | 19 to 40 | 38 to 52 |

So the largest gap that varies is the end. The first guess, that drives idle while successors are opened, was wrong for nine drives in ten. There were two causes:

- A drive reports a batch of two cells at once, and the leader then refilled that segment to four. Which segments got the last stripes depended on the phase of their reports.
- A successor began with a backlog of zero, and took four cells on top of its predecessor's last batch. One such segment ended at 712 ms, and the others by 640.

## Grants by estimated time

The leader now ages a bulk segment's backlog by the time since its last report, but by at most one batch. It grants to the segment that will be idle first, once that is under 2.5 cells away.
A successor starts after the estimate of the full segments on its drives. A stalled segment can thus hold five cells instead of four.

| Each row against the first | Seed 1 | Seed 7 | Seed 8 | Alone, R = 6, seed 2 |
|---|---|---|---|---|
| 25603602 | 608, 675 | 602, 627 | 611, 642 | 621, 659 |
| Aged backlogs, with a limit of 3 cells | 583, 627 | | | |
| **Also the predecessor's remainder** | 574, 644 | 587, 622 | 582, 646 | 604, 629 |
| Also a successor that opens as soon as its predecessor is full | 573, 588 | | | 600, 644 |

The constants differ a little between the columns, and seeds 7 and 8 have the final ones and the next section's change. The mean gains 15 to 35 ms. **The worst of 11 gains nothing that these runs can show.** The readers' worst 10 s stayed at 99.7% or more, and their p99 within 4 ms.

| Alone, R = 2 unless stated | 25603602 | Both changes |
|---|---|---|
| 16 mounts with a quarter of the bytes each | 593, 644 | 579, 589 |
| One mount with all bytes | 857, 871 | 852, 855 |
| `--files-per-rank 16` | 1,624, 1,657 | 1,620, 1,670 |
| `--delete-during-save` | 557, 585 | 546, 560 |
| The leader's link becomes 373 ms late at 400 ms | 1,700, 1,830 | 1,762, 1,821 |
| 12 nodes at 85% beside two slow ones (`stranded_zones.rs`): the longest write of each of four seeds | 4.0 to 4.7 s | 4.3 to 4.5 s, with early successors |

No segment is opened earlier than before, so the open zones and the tails are the same.

## One file after another

The simulator's ranks wrote their files in one instant, which hid a longer tail. At true sizes a host's ranks write at once, so each stripe had one cell of each file, and all eight flushes ended with the last stripe.
Their renames then took one commit each, in turn. `--write-pause-ms 1` models that.

| Alone, with that option and the grants above | R = 2 | R = 6 | R = 6, a mount's first checkpoint |
|---|---|---|---|
| Stripes are formed at once, and leave in that order | 607, 635 | 643, 684 | 740 |
| The same stripes leave in the order of their files' flushes | 605, 649 | 640, 683 | 742 |
| **Only two stripes wait, and the next is formed from the file that has been due longest** | 558, 580 | 605, 647 | 664 |

The second row failed because each stripe belongs to every file. Without the option, the change gains nothing: 596 against 595 ms. The benchmark's scaled ranks make one `write` each, so they lie in between.

A file is also due after 2 s, and then keeps its position until the bytes that it had queued have left. A first version gave such a file one stripe every 2 s, which would have kept its bytes in the buffer for long.
The cost: bytes that nobody flushes can leave up to 2 s later while flushes saturate the mount.

## What failed

| Attempt | Result |
|---|---|
| Opening a successor as soon as its predecessor is full (10e50be8) | 661 and 660 against 671 and 666 ms at R = 10, and no gain in the mean at 2 and 6. It binds zones that the burst may not use. Without a margin, its first stripes came between its predecessor's, at two seeks each |
| Reporting a durable stripe after a 16th or a 32nd of its time, instead of a quarter | 599 against 600 ms, and 574 against 579 ms. It sends more messages |
| No commit of a file's first stripes while its flush waits for later ones | 600 against 600 ms |
| The drives' true time for a cell, instead of the reported median | 602 against 600 ms |
| No allowance for the start of an idle segment | 611 against 600 ms |

## What stands in the way

A checkpoint of 555 ms beside readers, with the early successors:

| Part | ms |
|---|---|
| The path, the commit of the first `create`, a grant, the link, and the read in progress | 36 |
| The transfer, with 3% of padding | 405 |
| A seek and about six flushes | 35 |
| Until the last drive ends. 112 stripes are 9.3 for each of 12 segments, and a segment's drives start up to 40 ms apart | 60 |
| The last commit and one rename | 19 |

Every third or fourth checkpoint also changes most of its segments, which costs 25 to 50 ms. So the worst of four stays above 0.55 s.

Not built:

- **Segments opened at the first `create`.** On a shard that lacked most of its segments, the median drive began at 53 to 57 ms instead of 37. That bounds the gain at about 20 ms for R = 2, and it needs a message that announces a burst.
- **Several stripes in one grant**, and joining a mount's equal lookups. Both save only the leader's CPU time, which the simulator omits. On real processes with R = 6, the start of a checkpoint of 32 ranks on four mounts had 114 lookups and queries of attributes, of which 48 differ.
