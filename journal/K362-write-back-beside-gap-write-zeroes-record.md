# K362: a write-back during an extending write zeroes another mount's record

## Found by

A model-run review of an attempt at K352.

## Symptom

A mount writes beyond another mount's fsynced record in its last page. During that call, another thread stores to the page and starts a write-back. The next store commits zeros over the record.

After an `O_DIRECT` read of the record, 29 of 30 files lost it, and none on c6e99a02. After an eviction and a new fill, both lost all 30.

## Cause

A fill during the write has bytes above the kernel's size, which the kernel zeroes for the write-back. If the fill had the current version, the next write-back commits the page without a merge.

## Fix

A fill below the end of a cached write in progress has the version 0.

## Why it stays open

The first case still lost 3 of 150 files, and the second 2 of 30. Their cause is not known.

## Cost

The write-backs of such a page merge if another mount has changed the file since the last `open` or lock.

## Tests

`K362_write_back_beside_gap_write_zeroes_record` is expected to fail in some runs.
