# K320: killed truncation leaves stale pages

## Found by

A model's reading of the mount, confirmed by a model-run test.

## Symptom

A process is killed while its `ftruncate` waits for a quorum, and the truncation commits afterwards. If the file is mapped for writing on that mount and grows again, even a new descriptor's mapping has the removed bytes.

## Cause

The mount abandons the request of a killed caller, so neither it nor the kernel drops the pages. An `open` of a mapped file drops only the pages that `ListDataChanges` lists, and that omits the mount's own changes.

## Fix

After an abandoned truncation or `fallocate`, an `open` or a lock that finds a new version treats the whole file as changed, as it does without a mapping. [K351](K351-unknown-outcome-leaves-stale-pages.md) covers open descriptors and calls that fail with `EIO`.

## Cost

Until the kernel forgets such a file, another mount's change drops more of its pages than it has changed.

## Tests

`signals/killed_truncation_invalidates_pages`.
