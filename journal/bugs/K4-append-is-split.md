# K4: another mount's appends split a large one

## Found by

A model-run test of two mounts.

## Symptom

An append of 2 MiB, or a `writev` of 300 buffers, had other records inside it.

## Cause

The kernel sends such a call as several requests, with no total length, and each was appended alone.

## Fix

The first request copies the whole record from its caller's memory and buffers it as one chunk. The later requests are compared with that copy and skipped. For `io_submit`, the mount [finds the control block](K1-rwf-append-overwrites.md), unless two different records of one call begin with the request's bytes.

## Why it stays open

An unknown caller's requests [do not reveal the end of a call](../fuse-contract.md#two-limits-that-the-protocol-cannot-remove). The mount could hold each commit until it has had the inode's lock, but not with `O_DSYNC`:
`fuse_direct_write_iter` sends no `FSYNC`, so each request may be the last and must commit before its reply.

A record commits at once only if all of it is in the mount's memory, and a call can have 2 GiB. So those above 64 MiB are split too.

## Cost

One more copy and comparison of such a record.

## Tests

The `K4` scenarios, of which `append_of_unknown_caller_is_split` is expected to fail, and those of K1 for each kind of descriptor.
