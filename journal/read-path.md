# The read path on timed drives

## Problem

The targets are a cold restore in 2 s (T3), 200 and 100 GB/s for large and mixed files (T4), and 100,000 small files a second (T5).
The first run gave 1.4 to 3.9 s, 172 and 120 GB/s, and 28,000 files a second.

All figures are from `model-small` (scale model), 50% full and not aged; rates are extrapolations to 1,840 drives. They are single
runs at a load average of 130 to 400, with the cluster at a raised scheduling priority. Differences of a few percent mean nothing.

## Faults of the benchmark

- **Small files measured a few drives.** 30,000 files of 4,000 bytes fill four segments, and 1,859 files a second is the seek rate of 22
  drives. The smallest eighth of the churn tree lies on all drives: 88,000 a second, extrapolated.
- **The fill left about 1.7 GB in 1+2 staging**, and its conversion ran during the measurement. The benchmark now waits for it.
- **The kernel's readahead was not scaled.** 2 MiB stood for 128 MiB per reader. With this and the previous change, which were not
  measured apart, restores went from 1.4-3.9 s to 2.1-2.8 s. Large files stayed at 171 GB/s.

## Hedging

| Hedges | Small, files/s | Large, GB/s | Mixed, GB/s | Restore: best, median, worst |
|---|---|---|---|---|
| 2% of reads after 500 ms | 87,700 | 171 | 114 | 2.06, 2.19, 2.85 s |
| None | 96,500 | 189 | 132 | Not run |
| 0.25% after 500 ms and 2% after 1.5 s (chosen) | 94,400 | 184 | 127 | 1.80, 2.15, 3.19 s |

2% looked harmless, but a hedge costs eight reads and does not cancel the first one, so saturated drives did up to 16% more work. The
late budget remains for a stalled drive, which has 0.8% of the reads among 120.

## A slow drive

| One drive ten times slower | Restores | Readers: overall; worst 10 s; p99 |
|---|---|---|
| Hedging only (with the unscaled readahead) | 17.5, 6.1, 4.9 s | 99.2%; 95.5%; 0.73 s |
| Decode at once around a drive that the map leader lists | 2.3, 2.6, 2.6, 2.3 s | 98.8%; 95.9%; 0.62 s |

The event model had predicted that one slow drive halves the readers' pace. That did not happen: hedges carried the paced readers.
But the abandoned reads stayed in the drive's queue, about 50 s of them, and restores were slow. One read in 16 still goes to the
drive, because otherwise no sample would ever show its recovery.

## Prefetch budget

| `read_buffer`, before scaling | Restores |
|---|---|
| 384 MiB (default) | 2.06, 2.37, 2.85, 2.19, 2.10 s |
| 896 MiB | 1.81, 1.45, 1.74, 2.47, 1.46 s |

The default stayed at first, because a mount has 1 GiB in all (T8) and writes need 512 MiB. Lending the idle write buffer to prefetching would
give the second row within that limit. It was not built then: a writer must be able to take the memory back at once.

## What the first round left

- A checkpoint uses two segments per mount, so 16 drives hold 14 cells each: 0.76 s, or 1.2 s beside readers that take 35%. The shared
  file precedes that, on eight drives. The roofline of 0.32 s needs all drives. Not tried: the writes' 75% share for restores.
- The model's large files fill about 40 segments, or 2.7 data columns per drive, so the fullest drives probably limit T4. A real corpus
  is spread more evenly. This was not verified.

## Second round: where a restore's time went

The first round ended with a guess: a restore is limited by its 16 drives, and T4 by the fullest drives. A trace of every cell read in
the mounts showed more:

| Part | Work on the busiest drive | Observed, with a read buffer of 896 MiB | Cause of the difference |
|---|---|---|---|
| Shared file: 28 cells on 16 drives | 0.1 to 0.2 s | 0.2 to 2.2 s | Up to 103 reads instead of 32, in several rounds. Later rounds queued behind other mounts' own files |
| Own files: 224 cells on 16 drives | 0.8 s | 0.8 to 1.8 s | Paced readers took up to two thirds of those drives, in arrival order |

The repeated reads came from the kernel. Eight ranks open the file at once, and each open drops the pages that the others have just read.

**The test data misled at first.** To save memory the cluster was 40% of 48 zones, so 90 readers shared a corpus of about 20 segments and
saturated some drives by themselves. Deadlines then made no difference, because those readers were always behind. The tables below use
the corpus of the 85% full cluster (2.2 GB) on a cluster that is 20% full and not aged. Each row is one run, at a load average of 400 to 800.

| Read buffer | Variant | Restores | Median | Worst | Readers' worst 10 s |
|---|---|---|---|---|---|
| 384 MiB | As before | 6 | 2.27 s | 2.51 s | 94.0% |
| 384 MiB | Deadlines, and chunks of a shared file are kept | 6 | 2.19 s | 2.68 s | 95.2% |
| 896 MiB | Chunks kept, no deadlines | 6 | 1.67 s | 1.98 s | 97.4% |
| 896 MiB | Both | 6 | 1.28 s | 1.81 s | 97.8% |
| 768 MiB | Deadlines, chunks not kept | 6 | 1.35 s | 2.08 s | 97.4% |
| 768 MiB | Both | 6; 16 | 1.21; 1.37 s | 1.84; 2.14 s | 98.2; 97.4% |
| 768 MiB | Both, and the drive prefers a contiguous read up to four times in a row | 6 | 1.38 s | 1.61 s | 98.5% |
| 896 MiB | Both, and the first read gets the whole window (other data, with random parity) | 6 | 2.15 s | 2.26 s | 93.6% |
| 768 MiB | Both, and a window that leaves room for the read itself | 12 | 1.34 s | 2.41 s | 98.6% |
| 768 MiB | **The same, extended every 50 ms while a read waits** | 12 | 1.17 s | 1.86 s | 97.0% |

- **Deadlines need the buffer.** With 384 MiB, 15 readers on a mount are two cells ahead, and have no time to lend. The buffer became
  affordable when it began to yield to writes ([mount-memory.md](mount-memory.md)).
- **A deadline comes from the application's idle time, not from its throughput.** By throughput, a restore that the drives hold back would
  get as much slack as a paced reader. Only the time between a reply and the next read counts.
- **The whole window at the first read** fetched the shared file in one round. But the first files took the whole budget, and the others
  read without prefetching. After 50 ms all files of a burst are known, so the shares are equal.
- **Contiguous reads first** gained nothing that the runs could resolve, and 2% for large files. It was not kept.
- **Recording a file's version at its first open** would stop the kernel's repeated invalidation. It was not built: the mount cannot tell that
  the kernel holds no older pages, so it would risk P3.
- **Any 8 of 10 cells for each stripe** would put the idle parity drives to work, for up to 20%. It was not built. In the model one write of
  1 MiB fills a stripe, but at true sizes eight ranks share each stripe, so no file's window would cover one.

What remains is 0.2 s for the shared file and 0.8 s on the 16 drives that a mount wrote to. In the one slow restore that was traced in detail, a last
cell waited 0.8 s behind paced reads whose deadlines had passed.

## Second round: large and small files

| Large files, 20 to 28% full and not aged; GB/s | 384 MiB | 768 or 896 MiB |
|---|---|---|
| Parity on random drives | 185 | 209 |
| Parity on the drives with the most data columns so far | 203, 192 | 232, 228, 237 |

The benchmark had counted only bytes that were read, from a cold start, which charges a larger buffer for what it holds at the end. It now
measures after a warm-up. With 384 MiB the two methods gave 197 and 203 GB/s on one data set, and 188 and 185 on another.

**Ageing took the gain back:** 182 to 185 GB/s at 85%. The drives were busy from 43% to 100% of the time, and they read 11% more than the
readers got. On that cluster:

| Variant | GB/s | Busiest drive, times the mean |
|---|---|---|
| Chunks behind a pending fetch are not evicted as idle | 191 | 1.38 |
| And no hedge while the drive answers other reads | 189 | 1.42 |
| No hedges at all | 196, 197 | 1.51, 1.41 |
| No hedges; decode *instead of* a read that is 1.2 s late, for 1% of reads | 203 | 1.36 |
| The same at 0.8 s, for 2% | 217 | 1.26 |
| The same at 0.5 s, for 4% | 208 | 1.22 |
| 0.8 s and 2%, with the old hedges | 202 | 1.28 |
| **0.8 s and 2%, and no hedge while the drive answers** | 213 | 1.24 |

A hedge leaves its first read in the queue, so it never relieves a busy drive. A decode that replaces the read does, although it costs eight reads elsewhere.

**Small files** gave 100,400 to 101,200 a second on that cluster in all variants, and 99,300 with a threshold of 0.3 s. They cost 1.04 drive
reads each, the drives were 85% busy, and the busiest worked 1.26 times the mean. The rate follows the number of columns per drive: 79,000 at 20% of 64 zones and 87,000
at 40% of 48. A real drive has 63,000 columns, so the model understates it. It also reads 9.4 KB for a file of 5.9 KB, because the block is not scaled.

## Second round: a slow node

Mounts learned of slow drives only with their next poll, up to 2 s late, and reads that were already queued waited for a hedge token. Now a
change of the list ends the poll, and those reads decode without a token. The sources of a decode count against the read buffer.

| All six drives of a node ten times slower | Readers: overall, worst 10 s, p99 | Foreground |
|---|---|---|
| During one checkpoint; 50% full | 100%, 97.3%, 0.29 s | Checkpoint in 1.79 s |
| Throughout; 20% full | 99.9%, 98.3%, 0.55 s | Four restores in 1.25 to 1.78 s |

These changes were not measured apart from the larger buffer.

## The final runs missed T3 and T4

On the cluster that was aged in the middle of this work, twelve restores took at most 1.87 s and large files gave 213 GB/s. The aged clusters that later builds
filled were all less even: the busiest drive worked 1.43 to 1.65 times the mean even with decoding around it, large files gave 140 to 169 GB/s, and 8 of 40 restores exceeded 2 s.
Placement and the cleaner had both changed in between. The imbalance arises during ageing, so the cleaner probably copies part of the corpus onto few drives; that was not verified.

| Attempt, each on a newly aged cluster | Large files, GB/s | Busiest drive, times the mean |
|---|---|---|
| None (four clusters) | 144 to 169 | 1.43 to 1.65 |
| Every writer's filled segment ends its grant, as in an earlier build | 141 | 1.60 |
| Eight times the weight for a drive's empty zones | 159 | 1.57 |
| No filled segment ends its grant | 160 | 1.53 |
| The same fill of 85% without ageing | 223 | 1.15 |

One related fault was found and fixed. A filled segment ended its grant for every stream, so a writer of small files got the same drives again. At 50% full,
limiting that to bursts raised small files from 79,000 to 88,000 a second and mixed files from 107 to 124 GB/s.

Twice the slack for paced readers made no difference on an even cluster: medians of 1.13 and 1.12 s for twelve restores.

## Old against new, and 128 zones

| 50% full and not aged; three alternating runs | Commit `61086c8` | Commit `581579d` |
|---|---|---|
| Restore, worst of five | 2.98, 2.92, 3.17 s | 1.41, 1.42, 1.40 s |
| Large files, GB/s (the older commit measures without a warm-up) | 190, 190, 184 | 226, 220, 219 |
| Mixed files, GB/s | 125, 125, 121 | 105, 106, 110 |
| Small files a second | 91,400, 91,700, 90,600 | 78,100, 80,900, 78,900 |

The loss in the last two rows came from placement. After a correction, one run gave 231 and 124 GB/s, and 87,900 small files a second.

On 128 zones per drive, aged and 85% full, most of the corpus stayed in the segments that it was written to (123 of about 136). The busiest drive then
worked 1.18 times the mean, large files gave 204 GB/s, and the worst of 20 restores took 1.67 s.

## Third round: hot drives

All figures are from aged `model-small` clusters at scale 256, on virtual machines of 8 cores. Each row is one run and includes the rows above it.
The cluster's busiest drive held 2.05 times the mean share of the corpus, and the cleaner had moved 30% of the corpus. The traces come from
`RUST_LOG=shinglefs_segment::drive_caller=trace,shinglefs_storage::worker=trace`.

| Variant | First two restores | Later ones | Large files, GB/s |
|---|---|---|---|
| 37a06e1 | 12.2, 4.6 s | 1.45 to 6.1 s | 171 |
| A whole stripe is read from the eight drives with the lowest latency | 11.1, 4.6 | 0.96 to 2.3 | 206 |
| Contiguous reads first (with the previous row); slack grows with a stream's age; a file inherits the previous file's pace; the cleaner yields | 9.1, 4.3 | 0.71 to 1.40 | 203 |
| Queue order by three times the slack; decoding from 0.5 s of lateness. Removed | 11.2, 5.7 | 0.93 to 2.6 | 187 |
| Instead, a burst budget for recent urgent reads, and hedges for them (8a42810, 01a54ab) | 8.0, 1.14 | 0.68 to 0.72 | 200 |
| That, decoding instead of a read only from 1.5 s; never | | | 180; 172 |

- A paced reader that had fallen behind had no idle time, so it looked like a restore and kept its drive's queue seconds long.
- The slowest drives of a restore spent up to 45% of their time on staged churn. The first restores also meet the backlog of 90 readers that started at once.
- A typical restore now takes 0.13 s for the shared file, and 0.55 s for the 12 cells of its busiest drive. Four slices in turn wait four times for a slowest drive.
- With even parity (378fbc6), a newly aged cluster had 1.72 times the mean on its busiest drive. The cleaner had moved 40% of the corpus, which undoes the balance.
- At scale 256 a small file takes 1.4 blocks of 5.2 ms and a seek, so the model's limit is about 96,000 a second. Runs gave 75,000 to 84,000. Four times the threads did not
  raise the read latency, so the 8 cores probably limit it. Commit 8881a29 was not run at this scale.

## Results of release 2004859

These are single runs of the scale model `model-small`, with 128 zones at scale 256, 85% full and aged, on 8 cores. Rates and hours are extrapolated to 1,840 drives.

`shinglefs bench restore --shape SHAPE`, with a development build just before `01a54ab`. The background readers all start 10 s before the first restore,
and overload some drives for about 30 s.

| Shape | Target | In those 30 s | Later |
|---|---|---|---|
| `standard` | 0.8 s | 1.01; in another run 2.08, 1.10 | 0.65 to 0.79, median 0.69 (19) |
| `directory` | 1.0 s | 1.38 | 0.60, 0.63 |
| `wide` | 1.25 s | 2.32, 1.60 | 0.62, 0.64 |
| `narrow` | 1.5 s | 2.94, 1.12 | 0.66, 0.84 |
| `shared-file` | 1.13 s | 1.73, 1.57 | 0.72, 0.69 |
| `many-files` | 2.5 s | 6.11, 2.44 | 2.05, 2.08 |
| `jobs`* | 3.13 s | 4.54, 5.42 | 6.29, 3.76 |
| `large`* | 10 s | 10.9 | 10.3, 11.8 |
| `standard` with `--slices 4` | 0.8 s | 3.97, 1.82 | 1.48, 1.45 |

| `shinglefs bench corpus` | Result | Of the roofline | Target |
|---|---|---|---|
| Large files | 216 GB/s | 76% | 240 GB/s |
| Shuffled mixed files | 119 GB/s | 61% | 165 GB/s |
| Cold small files | 76,500/s | 58% | 115,000/s |

The roofline is one seek and the transfer for each file or cell, on evenly loaded drives. The busiest drive works 1.10 to 1.16 times the mean.
The model understates the last two rows, because its unscaled 4 KiB block takes 5 ms.
