# Baseline

Tag `baseline` is commit `edbdfdb0a1d1476f7cfe47a98ddf94c3e9925fc7`, the first that completed the main job. Speed work is measured against it.

`shinglefs bench checkpoint --profile model-small`, scale model, 64 zones per drive, on a 32-core virtual machine whose load average was
above 200 from other builds and tests. The files were written and aged by the same change before it was rebased over a few unrelated commits.

| Figure | Value |
|---|---|
| Checkpoint time, worst of 20 | 22.7 s (the first; the worst of the others is 5.7 s) |
| Median; best | 3.84 s; 2.49 s |
| Roofline on idle drives | 0.39 s |
| The same on an empty cluster without readers, worst of 4 | 0.58 s |
| Readers | 99.2% of their pace, 83% in the worst 10 s, p99 1.68 s: guard missed |
| Cleaner | Copied in 20 of 20 intervals, 6.6 GB in all |
| Verified | Every checkpoint, and 21.1 GB of other files |
| `rejected_write_count` | 0 |

An earlier run that began right after ageing was stopped after five checkpoints; the fifth took 36 s.

## Why it is slow

`shinglefs space` showed 2 writable segments against a target of 33, so checkpoints waited for the cleaner. Of 103 free segments,
about 68 were reserves and the unwritten tails of open segments. The cleaner was left with victims that were 95% live, and
write amplification during ageing was near 10.

## The failure before it

The first attempt never reached 85%. At 60% full, 400 of 756 segments were open.

- Wrong guess: the placer skips a pooled segment for 100 ms after granting it, and cleaner tasks are shorter than that, so they would
  open a new segment each. That rule was dropped for them, but the table that `shinglefs space` was written to print showed only 15 open survivor segments.
- The cause: 298 pooled bulk segments, 19% written. Every file above two cells counted as a burst, and the placer preferred a new
  segment whenever a pooled one had a busier drive, which under full load was always.
- The fix: a file that is flushed before any of it has left is no burst, a second segment needs a backlog of two stripes, and
  the placer opens no further segment once the pool covers all drives or open segments take half of the free space.
