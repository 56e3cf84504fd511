# Prefetching for selective reads

## Problem

A read of a few columns or records fetched the whole file. The goal was at most 1.5 times the drive time of the better of exact reads and a whole-file read.

## What is possible

No rule without a prediction reaches that. A rule that fetches the rest once exact reads have cost a fraction a of the whole pays 1 + a times the
whole-file time for a reader that goes on, and (1 + a) / a times the exact time for one that stops. One of them is at least 2. And three records of a
shuffled load look like three samples. So the bound that holds is against exact reads, and the rest is a prediction.

| Option | Result |
|---|---|
| Only the bound: unread bytes cost at most half of the reads so far | Every restore starts slowly. A whole file takes 0.69 s instead of 0.10 s in the simulator |
| Only feedback by user, after each file | Not built. The first two files of each job would still be fetched whole |
| **The bound, an advance by the position of the first read, and feedback** | Below |

A Parquet reader starts at the footer. `torch.load` and safetensors start at offset 0. Ranks that share one file start in the middle, each with a handle.

## Figures

`bench job-start --parts selective` on `hdd`, a file of 234 MB, dev builds on a loaded host, one run each. The drive times include 0.2 to 0.5 s of idle probes.

| Pattern | Requested | Before: fetched, drive time | After |
|---|---|---|---|
| Whole file | 234 MB | 235 MB, 1.82 s | 235 MB, 1.79 s |
| Footer, 2 of 32 columns | 14.7 MB | 243 MB, 1.72 s | 15 MB, 0.50 s |
| Footer, first of 8 columns | 29.4 MB | 235 MB, 1.53 s | 65 MB, 0.95 s |
| 64 random samples | 14.6 MB | 40 MB, 1.31 s | 40 MB, 1.14 s |
| 4 of 32 records | 29.3 MB | 249 MB, 1.78 s | 65 MB, 1.02 s |
| First 16th, as a user's first file | 14.6 MB | 235 MB, 1.50 s | The same |
| All 64 records, shuffled, **without** a header | 234 MB | 243 MB, 2.01 s; 1.6 s of wall time | 309 MB, 3.42 s; 4.5 s |

The last two rows are the price. The benchmark's last pattern now reads a header first, as loaders do.

In the simulator, five selective patterns cost 0.94 to 1.03 times one request for each call. The first version of that test compared with one request
for each range and cell, and gave 0.93 to 2.28. That reference needs the length of a range before its first call: exact reads of 1 MiB are themselves at twice it.

The test of the backoff first closed each file in the same instant as its last read. That cancelled the prefetches before they were sent, so it measured no waste. With a pause before the close, a user's first three heads of files cost 4.9, 3.8 and 0.5 times the exact reads.
