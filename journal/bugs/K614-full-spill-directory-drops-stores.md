# K614: A full `$TMPDIR` drops stores

## Found by

An independent model-run test of limits.

## Symptom

On a healthy cluster, 121 to 144 MiB of a preallocated mapping of 400 MiB were dropped, and `msync` gave `ENOMEM`.

## Cause

A write-back above the mount's memory limit waits in a temporary file, and failed if that had no space. The kernel does not repeat a failed write-back.

## Fix

Such a write-back stays in memory. A lower `max_background` would bound that, but would also let a few stalled files block all readahead.

## Cost

While `$TMPDIR` is full, the mount holds one more copy of the pages under write-back, up to the kernel's limit of dirty pages.

## Tests

`mappings/full_spill_directory_drops_stores`, and `pages_stay_in_memory_if_they_cannot_be_spilled`.
