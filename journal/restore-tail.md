# The tail of restores

## Problem

On an aged `model-small`, the worst of six restores took 1.4 to 2.4 s, against a target of 0.8 s, and the first one after the readers' start took 3 to 8 s. At full size two took 7 and 16 s (K500, K511).

All figures are from `shinglefs-sim main-job`. The variants of one table continued a `fork` of one filled cluster, with a trace of every batch and read. The restores started 1 to 3 s after their save, and `--read-size 8192` stands for the kernel's readahead.

## What the traces showed

A restore has about nine cells on each drive, and a burst of 0.8 s in which to read them. In a restore of 5.5 s, its slowest drive served it three transfers in the first 4.8 s.

1. **Due prefetches overtook the burst**, 8 to 1, and were charged to its allowance.
2. **Any queued append of the user's churn denied the burst.** Those took a quarter of one drive meanwhile.
3. **0.8 s after its deadline, a read stopped being urgent.** It then got a ninth of the reads' time, although the allowance had returned.
4. **The cleaner regained its sixfold weight at the same time**, and took half of a drive whose prefetches were a second late.
5. **Paced readers that were behind used up the allowance** before the restore started, on just the busiest drives.
6. A drive with columns of two segments had 18 to 20 cells, and parity drives had none. The choice of a stripe's columns used past latencies, which are all equal at the start of a restore.

## A model with little noise

Aged clusters of 30 drives reproduced the tail, but had no writable segment. Checkpoints took 0.6 to 14 s and lay on few drives, which hid the variants: one configuration beside samples gave median restores of 1.29 and 0.73 s in two runs.
So the tables use 60 drives that are 8% full (`--nodes 20 --drives-per-node 3 --shards 2 --mounts 2 --background-mounts 3`), with faster readers instead of ageing.

| Readers at 1.6 times their pace; ten restores, one run | Median | Worst | Checkpoint, median | Readers' worst 10 s |
|---|---|---|---|---|
| 25603602 | 964 ms | 3,528 ms | 585 ms | 98.7% |
| Only: nothing overtakes a burst (1) | 712 | 1,206 | 572 | 97.6% |
| Only: churn does not deny it (2) | 869 | 3,170 | 560 | 99.0% |
| Only: pending reads count in the choice of columns (6) | 852 | 3,562 | 594 | 99.1% |
| 1 and 2 | 648 | 697 | 560 | 99.5% |
| **1, 2, 4 and 6 (b5df1abd)** | 610 | 725 | 576 | 99.5% |

That cluster hardly cleans, so 4 was not measured alone on it. On one drive it lowers the cleaner's share beside late prefetches from 69% to 25-35%. On the aged cluster (15 nodes of 2 drives, `--fill 78 --age 100`), the worst of eight restores went from 3,664 to 947 ms with 1, 2 and 4, and to 894 ms with 6.

## The first restores after the readers' start

Here the readers have 1.75 times their pace, so some drives are saturated for 20 s. Each row has twelve restores: the first two of six runs. The last two columns are means of the runs.

| Variant | Mean | Worst | Readers' worst 10 s | Slowest reader |
|---|---|---|---|---|
| b5df1abd | 2,379 ms | 3,991 ms | 95.9% | 88% |
| Late reads stay urgent, and only urgent reads are charged (3) | 1,710 | 3,306 | 96.9% | 97% |
| **And paced streams are never urgent (5)** | 1,122 | 2,802 | 96.3% | 96% |
| *Six other runs:* 25603602 | 4,007 | 8,275 | 94.8% | 85% |
| *The same runs:* **all six changes** | 872 | 1,534 | 96.0% | 97% |

The overload is chaotic, so differences below about 400 ms are not resolved.

## Other loads

One run each, with seeds that no variant had used. The first row compares 25603602 with the final code, which also has other changes to writes and to the readers' windows. The others compare only the six changes, on 30 drives.

| Load | Before | After |
|---|---|---|
| 60 drives beside `--competitor samples`: five restores, median and worst; checkpoints; the competitor's calls/s | 978, 1,143 ms; 573, 626 ms; 1,082 | 559, 606 ms; 600, 623 ms; 1,100 |
| `--size-factor 10`: two saves; two restores; readers' worst 10 s | 8.1, 7.9 s; 8.2, 8.0 s; 99.1% | 7.7, 7.5 s; 6.6, 6.6 s; 99.3% |
| `reads large`, extrapolated | 282 GB/s | 274 GB/s |

## What failed or was left out

8b489bfa has these variants as switches.

| Variant | Result |
|---|---|
| An allowance of 1.6 s for reads | A mean of 2,324 against 1,710 ms, and the readers' worst 10 s fell to 93% |
| A stream stays paced down to 5% of pauses | 2,127 against 1,710 ms; with 5, 895 against 1,122; with the next row too, 1,501 against 680 |
| A first window of 32 times the read, which covers a stripe | 680 against 1,122 ms, but 793 against 872 in the other six runs. The readers' worst 10 s gained 2 points in both. It doubles what a reader of headers can waste, which was not measured |
| A late cell of a whole stripe is decoded from its other cells and the two spare columns | Alone 2,804 against 1,710 ms, because the first stripe has no plan. With 5 and the previous row, 578 ms and a worst of 668. **That is the next thing to build**; it holds each stripe twice in memory |
| A burst reads each contiguous run from its start | A median of 754 against 652 ms on the aged cluster |
| No slack from the achieved rate in a stream's first second; a smallest window of eight cells | No difference |
| The cleaner keeps its higher weight beside a user without an allowance, charged to that user or not | Beside `--competitor samples`, the drives wrote 3.8, 4.0 and 4.0 MB/s, against 3.9 and 4.0. A copy then still waited for each window. It would also undo 4 for the tail of a restore |
| A drive refuses a read that would wait for 2 s | Not built. At 1.9 times the pace all drives are 81-85% busy on average, and a decode costs eight reads |

## Costs

- A user's sustained writes now yield to one burst of its urgent reads. On one drive, a write of 6 s beside two saturating readers that start with it takes 8.8 s instead of 8.0 s.
- The churn's longest replacement rose from 0.63 to 0.88 s, and beside samples from 0.78 to 1.22 s.
- A restore decodes up to a quarter of its cells, which costs CPU time that the simulator does not show. Unpaced large files lost 3% in one run. A difference below 50 ms starts no decode, so fast drives rarely cause one.
- The first cells of a paced stream's next file have 0.3 s of slack.

## What stands in the way

A restore needs more than one burst if a drive holds over 15 of its cells. The rest gets 15% of a saturated drive, and a ninth of the other reads. On a cluster without writable segments, a checkpoint lies on so few drives that this is common.
