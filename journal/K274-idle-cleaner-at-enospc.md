# K274: ENOSPC beside an idle cleaner

## Found by

The simulator, with seed 10300602 of 04a95b5.

## Symptom

Ten nodes with 30 zones of 32 KiB each are being filled. After the faults have ended, no segment is writable, and no maintenance task starts for 60 s. A write then gets `ENOSPC`, although 18% of the capacity is available.

## Why it stays open

The cause is unknown; it resembles K18 and K80. No fix has been tried, and it has not been shown on real processes.

## Tests

None. Only that commit replays the seed.
