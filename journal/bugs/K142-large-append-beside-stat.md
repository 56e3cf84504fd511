# K142: a large `RWF_APPEND` beside `stat` overwrote other appends

## Found by

A model-run test of two mounts.

## Symptom

Records of 16 MiB replaced 4 MiB of another mount's fsynced bytes, and parts of them were in the file twice.

## Cause

The first request buffered the whole record, and `stat` committed it and raised the kernel's size. The call's later requests then lay below that size and passed for overwrites.

## Fix

A request that continues its thread's append is a part of it. Two more ways to miss an append were found in the code. The mount remembered only the last four sizes, and now inspects each write above the
size at its last synchronous one. It gave up on a running thread after 20 ms, and now counts only that thread's CPU time.

## Cost

After another mount's growth, asynchronous overwrites above the old size read `/proc` until the next synchronous write.

## Tests

The `K142` scenario.
