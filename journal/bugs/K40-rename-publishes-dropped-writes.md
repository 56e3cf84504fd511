# K40: a rename published a file whose writes were dropped or skipped

## Found by

Model-run tests of the mount and of applications.

## Symptom

`program > tmp && mv tmp final` replaced a good file by an empty one when a quota refused the commit at the close. A directory's rename succeeded although a file below it failed to commit, or was not committed at all.

## Cause

Three records of a drop had three lifetimes. That of ordinary writes ended with the last handle. Which files were below a directory was taken from the kernel's last lookups, which no lease keeps current and which have no answer for a file with two parents.

## Fix

One record, `DroppedWrites`, has the dropped ranges of a file. It outlives the handles, and ends when those ranges are rewritten, truncated or deleted.

A directory's rename lists the tree on its shards. After 16 pages it commits all of the mount's files instead, and lists the whole tree only if some file is incomplete.

## Cost

While a mount has buffered writes, a directory's rename takes up to 16 more reads, and for a larger tree waits for unrelated commits. While it has an incomplete file, the rename lists the whole tree. A record takes about 400 bytes, and is never evicted while its file exists.

## Tests

`dropped_writes` in the simulator and the unit tests of `DroppedWrites`. The regression scenarios of K40.
