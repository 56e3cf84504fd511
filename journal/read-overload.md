# Reads of many mounts at once

## Problem

When 1,424 mounts started to read, they got 50%, 73% and 89% of their pace in the first three periods of 10 s (K421). In a second run the drives read 1,003 MB/s in the first 5 s, for a pace of 390.
Beside a checkpoint on all hosts, the same user's readers fell to 2% (K470). Both are overloads in which every deadline has passed, so the drives serve reads in the order of arrival.

All figures are from `shinglefs-sim main-job`, 8% full, one run each with seed 0. Commit 3ec26182 has most variants as environment variables, and gave the figures that name 8ae03fe0.
That commit has the chosen design, and differs only in the fix of the starvation below.

## A job's start (K421)

**The first guess, that the drives' queues alone reproduce it, was wrong.** With 90 mounts of one reader each, the first 10 s had 99% at 1.6 times the pace, and 93% at 2.1 times, with drives that were 83% busy.
The real cluster had drives that were over 90% busy without any start. Slow links of the nodes stand in for those: with `--link-gigabits 4`, the pace takes 62% of them, and the first 10 s had 57%.

A new mount with one reader did three things that are harmless on six mounts:

- A reader that was behind had no idle time, so it looked like a restore, and got a window of 64 cells.
- It spent its six hedge tokens, which are 48 cells.
- It requested the first 17 cells of each further file as urgent, because its pace passed only to a file that it opened within 20 ms.

| Variant; all pass the pace to the next file | 22 mounts on 30 drives: first 10 s; p99 | 90 mounts on 120 drives |
|---|---|---|
| No limit for a stream that is behind, and six tokens | 58%; 2.1 s | 57%; 1.7 s |
| A window of 2 s of the achieved rate, with more slack as the stream ages | 77%; 1.5 s | 74%; 1.2 s |
| Only the burst of tokens: one, and 2% of the mount's reads of the last 10 s | 89%; 1.5 s | |
| **Both** | 98%; 1.0 s | 98%; 0.9 s |
| Both, with one window of 4 s for all streams and the old slack (0ab76a79) | 98% | 96%; 1.0 s |

The last row is simpler. It lost on the longest read, 4.4 against 2.9 s, and the main job's validity depends on that tail.

## A checkpoint on all hosts (K470)

The earlier [attempts](frontier-checkpoints.md#a-restore-on-all-hosts-k470) had blamed the restore alone. A pace for each period showed that the readers were already at 70% to 84% **during the save**.
A mount leaves the class `Bulk` only after it has written a segment, which is most of its part of such a checkpoint. Beside that class, prefetches get a quarter of a drive. So the readers fell behind, lost their weight, and then met the restore without it.

| `--size-factor 1.5 --mounts 94 --read-size 32768` | Save; restore | Readers: overall; worst 10 s; p99; longest read |
|---|---|---|
| A drive serves the due reads of a paced stream before its user's backlog, 8 to 1 | 27.8; 23.1 s | 77%; 22%; 2.6 s; 14.2 s |
| And windows of 3 s | 27.8; 24.9 s | 83%; 37%; 2.3 s; 9.3 s |
| **Windows of 2 s, and a drive counts bulk appends as sustained after 2.5 s** | 33.5; 34.6 s | 100%; 94%; 0.57 s; 3.2 s |
| The same with the burst of tokens, and windows of 4 s | 32.6; 32.6 s | 100%; 93%; 0.57 s; 3.0 s |

**The guard has a price.** The readers' drive time now comes out of the checkpoint, so 18 TB extrapolate to 143 s instead of 121, against a target of 130 s. The drives were 83% busy over the run.

The weight moved from the user to the stream, because ranks and readers share their mounts. It needs prefetched reads: a thread that sampled 24 files had counted its waits for the others as pauses (K571).
A first version reset its count of overtaking reads whenever an urgent read came to the front, and starved the backlog. `reads_of_a_higher_weight_leave_a_backlog_its_share` found that.

## What it costs elsewhere

| Load | Before | After |
|---|---|---|
| `405b`: save; restore; readers' worst 10 s | 40.1 to 40.4; 34.9 to 35.7 s; 96% | 40.5; 36.1 s; 97% |
| `large` without its second job, in reads of a cell | 8.8; 9.7 s; 96% | 8.6; 11.6 s; 97% |
| `many-jobs` (target 13 s) | 12.5; 10.4 s; 48% | 16.5; 17.7 s; 90% |
| `jobs`, with the limits switched off as "before" | 2.7 to 2.9; 5.0 to 5.6 s | 2.9 to 3.0; 3.6 to 5.5 s |

`many-jobs` pays for its readers as `all-hosts` does. The restore of `large` took 8.9, 10.1 and 14.1 s with three looser windows, the last without any limit. One run each does not resolve whether 11.6 s is a loss.

## Restores (T3)

`--read-size 8192` stands for the kernel's readahead. The simulator's restore has no shared file.

| Variant | Five restores | Four with `--slices 4` |
|---|---|---|
| No limits, weights or continuation after a pause | 0.96 to 1.25 s | |
| **8ae03fe0** | 0.75 to 0.89 s | 1.5 to 2.1 s |
| Slack by the achieved rate from the first reply on, so that far cells yield to other ranks' next slices | 0.86 to 1.03 s | 1.35 to 2.2 s |

Both miss 0.8 s. A checkpoint has 9.3 cells on each of its 96 data drives, which take 0.39 s without a seek and 0.5 s with one each. The first window waits for a batch in progress, and the full one for the first cell.

With slices, the drives read about 65% more than the ranks get. Each rank's first slice starts at offset 0, so the whole file is prefetched, and **a request that a node has queued cannot be cancelled**. That needs a new message, which was not built.
Besides, a rank then has one stripe in flight, and 32 ranks keep 12 segments at most 74% busy by the formula for a closed network.

## The corpus (T4, T5)

These are from `shinglefs-sim reads PATTERN`, extrapolated to 1,840 drives, and not aged.

| Pattern | Variant | GB/s | Drives busy | Read ÷ delivered |
|---|---|---|---|---|
| `large` | 8ae03fe0; without its limits; without hedge tokens | 263; 260; 262 | 91%, from 40% to 100% | 1.01 |
| `mixed --fill 14` | Four readers for each drive | 102 | 76%, from 15% to 100% | 1.49 |
| | Sixteen | 127 | 87% | 1.43 |

Large files meet 240 GB/s, and what remains is the idle time of drives with few columns. A mixed file took 41 ms of drive time: 22 ms of transfer, and 1.56 seeks. So **this model cannot exceed 134 GB/s**.
Its unscaled block adds 35% to the bytes. At true sizes a file of 3 MB still crosses a cell's end 0.36 times, which limits the drives to 176 GB/s, so 165 would need them 94% busy. Packing files into single cells would give 205, for padding; it was not built.

Small files (T5) got no new attempt. The model's limit is [about 96,000 a second](read-path.md#third-round-hot-drives), below the target, for the same block.
