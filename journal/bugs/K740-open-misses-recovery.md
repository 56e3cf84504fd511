# An open returns bytes that a recovery has lost

## Found by

The audit of caches for [K600](K600-open-misses-restored-file.md).

## Symptom

A mount overwrites a part of a file. `metadata recover --accept-loss` then restores a copy from before that write. Every open on that mount still returned the lost bytes, and other mounts the recovered ones.

## Cause

That of K600: the recovery brings back the extents of the fingerprint. K600's fix does not cover it, because the recovered extents also have their old versions.

## Fix

A recovery continues all data versions at its term shifted by 29 bits. A fingerprint whose version differs in those upper bits keeps no page.

## Cost

Each cached file is read once more after a recovery, or after 2²⁹ commits.

## Tests

`recovery/open_shows_recovered_bytes` fails on 7321e86e. Its first version passed there, as did that of K600's model: readers of a file that has changed in the last 5 minutes can bypass the page cache, so both now set an old modification time.
