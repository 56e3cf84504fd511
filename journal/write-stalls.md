# Stalls of writers that wait for a segment

## Problem

In the [independent check](final-check.md), an `fsync` took 54 s on a cluster that was 85% full and had lost two nodes, although over 700 zones
were empty. That run did not log the reasons of refusals, so the causes below come from two reproductions.

Both have 20 nodes with two drives of 256 zones, 8 shards and 10 mounts, and are 82 to 85% full. Each mount replaces one file of 500 bytes and three
files of mixed sizes about once a second. Four mounts also write half a segment every 4 s. Two nodes are killed, and are declared lost 60 s later.
One is a simulation with zones of 132 KiB. The other is a local cluster with zones of 1 MiB, on a machine with a load average of 100 to 800.
All figures are single runs, and the local cluster's state carried over between them.

## Causes

A failure seals most open segments, so about a hundred writers need a new one at once. The cleaner frees about one a second.

| Cause | Evidence | Fix |
|---|---|---|
| While space was held for a burst, other streams got one segment 2 s after *any* grant. Bulk grants restarted that interval | Small files took 20 s on a healthy cluster, and bulk files 3 s | The interval ignores bulk grants, and an overdue writer is not paced |
| A freed segment went to the first request. A new writer retries after 25 ms, and a long-waiting one after 500 ms | With nothing writable, bulk files took at most 2 s and small files up to 71 s | A queue in the placer, by the length of the wait |
| Each stream of each shard needed its own segment | 115 open segments held the tails of most free space | An overdue writer continues another stream's pooled segment |
| Repair may take zones that writers may not, so it took every freed zone | From the code; not measured singly | Repair that is not urgent leaves a segment after every ten columns |
| The empty zones were on nine nodes. Writers needed ten, unless the cleaner had reported no victim for 5 s | 394 empty zones and no writable segment: nine nodes had 33 to 47 each, and nine had at most three | After 3 s a writer accepts 7+2 or 6+2 |

The last cause explains how so many zones can be empty during a stall. It appeared after the two nodes had returned empty and were lost again. Probably
new segments had favored one set of nodes, so that their rebuilt columns all went to the others. Rebalancing starts only at a difference of 15%.

A writer that fills segments quickly must not take the space that is held for a checkpoint. So its wait counts only from the time at which its stripes
would have been written at one segment per 10 s. Waiting costs such a writer no throughput, because the cleaner limits it anyway.

## Attempts

The longest replacement, in seconds, of a small / mixed / bulk file. The simulation:

| Variant | Two nodes partitioned for 10 s | The first 60 s with two nodes down |
|---|---|---|
| Before | 14.4 / 10.8 / 4.1 | 54.3 / 52.6 / 1.4, and one still waiting after 57.8 |
| Queue; staging bypasses it | 4.3 / 8.9 / 7.6 | 3.5 / 4.6 / 3.9 |
| Queue and shared segments; staging has no precedence | 3.1 / 3.1 / 2.3 | 3.0 / 2.9 / 2.9 |
| **The same; staging counts 5 s more** | 1.4 / 2.2 / 0.7 | 5.6 / 10.2 / 6.3 |

The last two rows differ by no more than their states did. On the local cluster, staging's precedence keeps small files at about half the wait of the others:

| Variant | Two nodes down | Then lost and rebuilt |
|---|---|---|
| Before | 32.6 / 51.6 / 1.4 | 21.1 / 20.5 / 3.2 |
| Queue, shared segments and staging's precedence | 6.2 / 10.6 / 8.3 | 52.2 / 70.6 / 78.9 |
| **And narrower segments after 3 s** | 2.0 / 3.3 / 2.0 | 4.0 / 6.1 / 6.4 |

- **Failed: unlimited precedence for staging.** It takes three zones as soon as they exist, so ten nodes never have one each. Mixed files waited over 130 s.
  The simulation was out of space by then, so this is not the only reason.
- **Failed: a strict queue.** A writer that needed a tenth node blocked staging writers, who needed three. Now a later writer may take the zones of a
  node beyond one for each earlier writer, and staging those beyond two.
- Bulk writers now wait their turn, so their worst case rose from 3 s to 6 s.

## Many overdue writers took the burst's space

Wrong guess: writers that fill their segments slowly would take little of the held space. On 80 machines with commit `317bb03`, 500 overdue streams took it
during ageing, and new bulk segments shared drives. The first eight checkpoints took 5.2, 5.3, 3.9, 2.6, 2.4, 3.0, 2.8 and 2.4 s. The 20 nodes of `model-small` had not shown this.

While space is held, overdue writers of other streams than bulk now get half of what the cleaner frees, and can save up 16 segments. Both reproductions were
repeated with that, the local one on a new cluster at a load average of 40 to 150:

| Reproduction | Partitioned | Two nodes down | Then lost and rebuilt |
|---|---|---|---|
| Simulation | 1.5 / 2.5 / 1.3 | 2.7 / 2.7 / 1.9 | Not run |
| Local cluster | Not run | 2.1 / 1.9 / 1.2 | 4.9 / 10.0 / 3.5 |

A first local run held 0.1 GiB more, which did not fit on 18 nodes. It got `ENOSPC` at once when the nodes were declared lost.

## What remains

This was the state after the changes above. [Repeated pauses](#repeated-pauses) and [Three other waits](#three-other-waits) have the later work.

**Once the nodes are lost, the simulation stalls for over a minute with every variant**, also with the wait fixed at zero, which disables the queue. Its segments
are then 96% live, and zones of 32 blocks need 6% of garbage for a yield. The cluster is out of space, but occasional victims postpone `ENOSPC`. The first
simulation of the old code, on twice the zones, did not reach this state, and we did not find out why.

**`model-small` with 64 zones cannot absorb a leader's pause every 28 s.** Each seals half of the open segments, and the cleaner frees one in about 4 s.
Seven checkpoints, 14 s apart, with a pause in every second one:

| Code | Checkpoints, in seconds |
|---|---|
| Before | 1.1, 2.9, 1.2, 3.5, 1.2, 3.5, 2.6 |
| Before, repeated and then stopped | 1.0, 2.9, 2.8, 87.2, 2.3 |
| Queue | 0.8, 2.4, 1.0, 5.4, 12.9, 15.6, 8.2 |
| **Queue and narrower segments** | 0.8, 17.7, 10.3, 2.8, 12.7, 23.5, 13.1 |
| That, and bulk and staging count 10 s more; not kept | 0.8, 2.4, 2.3, 5.3, 21.8, 61.1, 15.0 |

In the three runs that were polled, nothing was writable for most of the time. The new code has more slow checkpoints, probably because churn now gets
its share of the freed segments. Without faults, six checkpoints right after ageing took 0.89 to 1.04 s with the queue, and churn kept its pace.
With narrower segments too, skewed churn on `capacity` had a write amplification of 2.01 in rounds 5 to 8, against 2.00 before. Both figures precede the limit of one half.

A small flush can still wait 500 ms while the cleaner runs. That is a trade for write amplification; see [small-flush.md](small-flush.md).

## Repeated pauses

The reproduction is `bench checkpoint --interval 14 --fault pause --fault-leader --fault-checkpoints 3,5,7,...` on an aged `model-small` with 64 zones. Its scale
was changed from 64 to 256 to fit into memory. Every run started from a copy of one cluster. These are **scale model** figures at a load average of 100 to 500.

Polling `shinglefs space` showed three causes:

| Cause | Change |
|---|---|
| A node that was down for 1.5 s sealed every pooled segment on it, although nothing had been written to them | *Keep:* they are sealed only after 15 s. The hand-over still checks each column, so a restarted node's segments are sealed then |
| A segment that a failure has just sealed is young, and so scores low. With nothing writable, 11 to 13 tasks wrote to the oldest generation, while 39 young segments were 55% live | *Tails:* below half of the target, sealed segments with a long unwritten tail are cleaned first |
| A checkpoint waited while about 40 open survivor segments had 24 segments of tails. It could not use those, and the other bulk stream's only after a second | *Share:* a refused bulk writer at once continues a segment of the other bulk stream or of a young generation |

The worst checkpoint of each run, in seconds:

| Variant | Checkpoints 1 to 10, four pauses | Checkpoints 11 to 14, two more |
|---|---|---|
| Before | 34.9, 23.3 | Not run |
| Keep and tails | 3.6 | Not run |
| The same with twice the tasks for tails, and no other cleaning on their shard meanwhile | 13.2 | Not run |
| Share | 3.3 | 16.5 |
| Share and keep | 4.1, 3.3, 4.3 | Not run, 4.3, 10.1 |
| Share and tails | 3.0, 3.5 | Not run, 3.1 |
| All three, sharing only generation 0 | 4.1 | Not run |
| **All three** | 3.3, 2.9, 3.7 | Not run, 7.2, 4.1 |

Sharing needs one of the other two. The runs are too few to rank those, and both stay because they cover different segments: keeping saves none that was leased or
whose node has restarted. **Six pauses in a row can still miss the target of 5 s.** The readers missed their guard in the runs before and after, with 78 to 86% in
their worst 10 s. Several shards can each run the whole cluster's limit of cleaner tasks, whose destinations are much of the free space here; a true limit was not tried.

Skewed churn on `capacity` with 256 zones had a write amplification of 2.59 before and 2.56 after, in one run each; rounds differ by up to 0.5. The run on 1,024 zones and
the one on 80 machines were not repeated.

## Three other waits

**A `rename` of 14 s without a fault.** Wrong guess: it waited for a segment. Four such stalls of a later run all began with the move of a directory to another parent, while segments were
writable. A move held the cluster-wide topology lock while it waited a second for other mounts' leases, and the moves that it refused retried in no order. It now waits
first, and keeps the leases blocked between attempts. Five concurrent moves of leased directories take under 2 s of simulated time instead of 5.5 s. A move that replaces or exchanges a
directory can still wait under the lock for leases on another shard.

**A writer that had just written much** did have the guessed defect. It becomes overdue only after 11 s. Until then each overdue grant restarted its interval of 2 s, and a
segment beyond the held space went to the fastest retry. Such writers now queue in arrival order behind the overdue ones, and their interval ignores overdue grants. The limits
are unchanged: one segment in 2 s for all of them, within the half of the freed space that all light writers get. Only tests of the placer show this gain.

**On a nearly full cluster**, occasional victims postponed `ENOSPC` without limit. With under 1.5% available and no node down, a writer now gets it after 20 s of refusals.
A new simulation of the old code, at 94.5% after the loss of two nodes, had waits of up to 15 s that succeeded, so a much shorter timeout would turn those into errors. It did not reach the
stall of a minute, so this too is tested only on the placer.

## Two other delays of that check

- **`EIO` after 74 s.** A prefetch, the direct read after it, and the kernel's repetitions of both each retried for 15 s. A reader now remembers the drives for
  which a read has timed out, until they reply or 10 s pass without a failed read. In the simulator, three successive reads fail within 22 s in all.
- **A pause failed a drive.** One timer of 15 s expired during the pause, before the command's completion was seen. The timeout now elapses in 15 steps, of which a pause uses one.
