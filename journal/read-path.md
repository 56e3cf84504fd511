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

The default stays, because a mount has 1 GiB in all (T8) and writes need 512 MiB. Lending the idle write buffer to prefetching would
give the second row within that limit. It is not built: a writer must be able to take the memory back at once.

## What is left

- A checkpoint uses two segments per mount, so 16 drives hold 14 cells each: 0.76 s, or 1.2 s beside readers that take 35%. The shared
  file precedes that, on eight drives. The roofline of 0.32 s needs all drives. Not tried: the writes' 75% share for restores.
- The model's large files fill about 40 segments, or 2.7 data columns per drive, so the fullest drives probably limit T4. A real corpus
  is spread more evenly. This was not verified.
