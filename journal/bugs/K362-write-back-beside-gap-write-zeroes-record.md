# K362: a write-back during an extending write zeroes another mount's record

## Found by

A model-run review of an attempt at K352.

## Symptom

A mount writes beyond another mount's fsynced record in its last page. During that call, another thread stores to the page and starts a write-back. The next store commits zeros over the record.

After an `O_DIRECT` read of the record, 29 of 30 files lost it, and none on c6e99a02. After an eviction and a new fill, both lost all 30.

## Cause

A fill during the write has bytes above the kernel's size, which the kernel zeroes for the write-back. If the fill had the current version, the next write-back commits the page without a merge.

## Fix

A fill below the end of a cached write in progress has the version 0 if it finds data in the padding of an earlier fill.

## Why it stayed open

The first case still lost 4 of 150 files. The cause is not known.

## Failed attempts

With the version 0 for every fill during a cached write, one earlier write of another mount caused the merges of K330: 49 of 3,600 records lost stores.

## Cost

The write-backs of such a page, and of up to 63 around it, merge if another mount has changed the file since the last `open` or lock.

## Tests

`mappings/write_back_beside_gap_write_keeps_record`. `mappings/stores_commit_after_earlier_remote_write` fails with that attempt.

## Final fix

The merge took the kernel's zeros for stores, because the base had the record. A fill now [raises the size first](../last-page.md), and the version 0 is gone. Both scenarios are strict.
