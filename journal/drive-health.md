# One estimate of a drive's delay, and prefetching by pace

## Problem

Four mechanisms judged a drive, and none could tell a fault from a long queue. Hedges therefore had small budgets, and a restore with two
faulty nodes waited for the failure detector. Prefetch windows grew only after a stall, and their deadlines ignored distance for fast readers.

## Choices

- **Latency alone** was rejected without a run: a restore or a burst makes every drive late, so a threshold below 1 s would start a storm of decodes.
  A late read now asks the node for the drive's service time. That costs no I/O, and silence shows a paused node within 200 ms.
- **Recovery** is measured by the drive's own probes, instead of by one read in 16 and a decay of 15 s.
- **The budgeted decode around a busy drive** stayed, for its gain in [read-path.md](read-path.md).

The simulator ran 20 x 6 timed drives at scale 256, on an empty cluster, without a kernel or link limits. Figures are seconds, for three seeds.
The changes were not measured apart, except as noted below.

| Restore | Before `02ea9f3` | With it |
|---|---|---|
| Standard, with the file that all ranks read | 0.71-0.79 | 0.70-0.73 |
| The same beside paced readers on other mounts | 0.78-0.89 | 0.75-0.81 |
| Ranges of one file | 0.71-0.83 | 0.68-0.70 |
| 16 files per rank | 1.48-1.51 | 1.45-1.59 |
| Four slices, beside readers | 1.83-2.07 | 1.29-1.55 |
| Two nodes paused | 2.6-2.8 | 1.0-1.1 |
| Their drives 3; 10; 400 times slower | 1.8-2.1; 3.9-4.3; 4.9-6.5 | 1.2-1.3; 1.4-1.9; 1.4-2.0 |
| They flap with periods of 0.1 to 2.5 s | 1.0-2.0 | 0.9-1.3 |

Slow drives cost more than paused nodes, probably because each drive is discovered by itself.
Sizing a slice's first window by the previous slice (`378b667`) took the slices to 1.14-1.21 s.

## Readers during a long burst

A window of 4 s raised the simulated readers from 58% to 75% of their pace, over the 10 s around a burst of 5.5 s. The benchmark did not confirm that:
`--shape large` at 15% full gave 82% and a p99 of 1.6 s, as before, at a load average near 100. Reads get a quarter of the drives during a burst and need
35%, and a reader's share of the buffer lasts about 2 s. Estimating the pace from a quarter of a cell, for earlier honest deadlines, changed nothing.

## Loaders and random windows

Traces of the kernel's requests showed that `torch.load(mmap=True)` first reads every record's header in ascending order, at one seek each, and that
torch.distributed.checkpoint reads records in the order of their names. Both patterns now fetch the whole file. Recognizing the archive by its first bytes
would start sooner, but would also fetch it for a rank that needs a part. The rates were taken only at load averages above 50, and decide nothing.

| Drive time per random 8 KiB window | `pread` | Python's `read` | numpy.memmap |
|---|---|---|---|
| Kernel readahead of 2 MiB | 13.8 ms | 30.3 ms | 46.7 ms |
| 1 MiB | 13.2 ms | 15.3 ms | 20.5 ms |
| **512 KiB** | 13.7 ms | 14.3 ms | 15.0 ms |

All rows have an `st_blksize` of 128 KiB. Empty files keep 1 MiB, for their writers.

## Neighbors

The node widens short reads, not the mount: only the node knows how much of a column is written, and its cache serves all mounts. A cold `tar c` of 2,000
imported files takes 79 drive reads and 1.15 s of drive time.

## Two slow drives of one node

A change of timing took the restore beside two nodes that are 400 times slower from under 2 s to 2.02 s. Its trace had five rounds of 0.35 s, each of which found further slow drives.
A mount that finds two slow drives of a node now avoids all of that node's for 2 s. Seed 1 then took 1.39 s, and seeds 2 to 5 took 1.31, 1.16, 2.04 and 1.16 s. Seed 4 is not traced.
