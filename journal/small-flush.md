# Small flushes

## Problem

An `fsync` of a few bytes must survive two failures. As a short 8+2 stripe it takes ten drive writes and at least ten
blocks. As three copies (1+2 staging) it takes three, but the cleaner must convert it later. **Every figure here was
measured on a machine with a load average of 130 to 440 on 32 cores**, so rates are noisy; drive time and bytes are not.

## Staging against short 8+2 stripes

Scale model: 12 x 2 drives with HDD timing, scale 16, cells of 512 KiB, two mounts, two passes of 5 s. Loggers append
200 bytes and `fsync`. Ingest writes and syncs log-uniform files of 1 to 128 KiB. Commit d8b7095 holds the rival.

| Workload | Design | Flushes/s | Median, ms | Drive ms per flush | Drive bytes per byte |
|---|---|---|---|---|---|
| 16 loggers | staging | 594; 565 | 20; 19 | 8; 12* | 33; 143* |
| | short 8+2 | 581; 510 | 21; 22 | 25; 24 | 108; 106 |
| 1 ingest writer | staging | 38; 38 | 25; 24 | 18; 56* | 3.3; 13* |
| | short 8+2 | 41; 44 | 23; 22 | 45; 45 | 2.6; 2.6 |
| 64 ingest writers | staging | 697; 783 | 90; 82 | 10; 9 | 3.1; 3.0 |
| | short 8+2 | 482; 1,161 | 121; 44 | 18; 12 | 1.4; 1.4 |

\* Includes the conversion of the first pass's parallel ingest. The other staging figures exclude their own conversion.

Staging stays. On idle drives the latency is the same, but loggers and a serial writer take a third to two fifths of the
drive time, which readers would otherwise lose. Parallel ingest is no clear win for either design. Short stripes also
left a sealed segment only 58% live, and they spread a small file over up to eight drives until it is cleaned.

## Batches that are worth an 8+2 stripe

The first rule staged a batch below one cell and wrote any other as it came. On `capacity` with 128 zones a drive, the
packed segments were only 83% live after a fill with no deletion: a stripe is padded to a row of 32 KiB, and scaled files
average 12 KB. At real sizes that padding is under 0.4%, but staging and split files cost the same.

- **Order.** Small files go inside cells and large files across their ends. A batch below half a stripe that would still
  cost more than one extra read per six small files is staged.
- **Delay.** On a cluster over half full, a flush waits up to 100 ms for a batch that needs no staging and has under
  1/128 of padding. Up to two files are left for the next batch to get there. A saturating counter turns the delay off
  for serial writers and slow streams. It was 400 ms while placement paced the writers; that was not measured alone.

Together, with 100 ms: packed segments were 95% live after the same fill (92% while it was under half full), and about a
fifth of the bytes were still staged. Uniform churn went from 7.75 and 8.02 to 6.57 and 7.03 in its first two rounds.

After 64 writers stored 8,192 log-uniform files below half a cell, and conversion ended, the files took 1.27 times their
size and 0.91 drive reads each. The nodes' read caches were on, which is why that is below 1.

## Longer batches while the cleaner runs

Each staged byte is copied once more, so a fifth of them added 0.2 to write amplification. A fixed 100 ms also made that
share depend on the load: at 1,300 files a second over 16 pairs of mount and shard, a batch had eight files.

| Rule while the cleaner runs, skewed churn on `capacity` | Staged bytes |
|---|---|
| Wait up to 500 ms, but no more than 100 ms after the latest file | 5.4% at about 1,600 files a second, mostly after such a gap |
| The same, but gaps are ignored if the previous batch was dense | About 1% at 3,000 files a second and more |

The first row counts batches, the second staging segments. A batch leaves as soon as it is dense, on average after 100 ms
in the first run. The cost is an `fsync` of up to 500 ms for the last files of a busy period. Below about 600 files a second,
batches are still staged, and write amplification rose by about 1 in such periods.

With this rule, small files at rest took 1.28 times their size and 0.99 drive reads each.
