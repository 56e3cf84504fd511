# K4: another mount's appends split a large one

## Found by

A model-run test of two mounts.

## Symptom

An append of 2 MiB, or a `writev` of 300 buffers, had other records inside it.

## Cause

The kernel sends such a call as several requests, with no total length, and each was appended alone.

## Fix

The first request copies the whole record from its caller's memory and buffers it as one chunk. The later requests are compared with that copy and skipped. Records above 64 MiB, and those of unknown callers, can still be split; [fuse-contract.md](fuse-contract.md) shows that their requests do not reveal a call's end.

## Cost

One more copy and comparison of such a record.

## Tests

The regression scenario of K4, and that of K1 for each kind of descriptor.
