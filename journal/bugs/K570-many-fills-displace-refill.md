# K570: other fills displaced the record of a refill

## Found by

A model-run review of the fix of [K482](K482-refilled-page-replaces-cached-write.md).

## Symptom

That of K482: `pwrite` and `fsync` succeeded, and the file kept its old bytes.

## Cause

The records of refills and write-backs were queues of 256 requests. A write can wait for its lease through any number of them.

## Fix

They are maps of ranges, and are cleared only under the inode's lock: before the reply to a write or truncation, or else by a loopback call after 1,024 requests. A file without a writable handle records no fill.

Widening the ranges at a limit was rejected. A page that wrongly counts as refilled loses a store that has followed the kernel's copy of the write ([K44](K44-store-after-visible-write-is-dropped.md)).

## Cost

A mount that can reach neither its mount point nor a descriptor keeps about 100 bytes for each separate range until the file's next write.

## Tests

`mappings/cached_write_survives_many_fills` fails on 3efab005.
