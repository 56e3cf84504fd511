# A cached read returns zeros that nobody wrote

## Found by

The tests in [fuse-contract.md](../fuse-contract.md), and a model-run test with readers beside rewrites.

## Symptom

Beside rewrites with `O_TRUNC`, a read returned 389,120 zeros.

## Cause

The kernel kept its old size after a short fill.

## Fix

The mount [lowers the size first](K63-locked-read-returns-zeros.md). The 15 ms that a reader gets before the size rises now count from the moment at which its page is dropped, not from the fill.
Before a smaller size reaches the kernel, the mount drops the page that it would zero in place. If the page may be dirty or locked by a waiting fill, it waits only 15 ms for that.

## Why it is a limit of FUSE

A reader can still be preempted between taking the padded page and loading the size. [fuse-contract.md](../fuse-contract.md#two-limits-that-the-protocol-cannot-remove)
shows that no notification prevents that. Only bypassing the cache does, which [loses the reads into mappings](K45-read-into-mapping-is-lost.md) for good, and forbids shared mappings before Linux 6.6.
The `open` decides the mode, before the mount can know whether a mapping follows. So an `O_RDWR` descriptor has either this race or that loss, and it has the race.

## Cost

A write or `stat` that extends a file waits 15 ms if its last page was read through the cache within the past second.

## Tests

The `K2` scenarios.
