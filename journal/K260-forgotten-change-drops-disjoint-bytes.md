# K260: a forgotten change dropped disjoint stores and writes

## Found by

The simulator, with the seeds 10001129, 10100242, 10100327 and 10100834 of 5349e9c.

## Symptom

Mounts stored to disjoint bytes of one file. After an outage, one of them dropped its stores with `ESTALE`. The same happened to a write beside another mount's slice.

## Cause

A shard forgets its recent changes when it restores a snapshot, or after 65,536 further ranges. Any forgotten change then counted as a possible truncation of the whole file.
A wait for space, which was suspected first, only made the stores late.

## Fix

A regular file stores the data version of its latest truncation or hole, in the field that a device has for its number. If none follows the version of the buffered bytes, the forgotten changes were writes.
Stores are then merged by value, and a write commits if its range has no extent, which such a change would have left.

Only commands of rules version `V5` set the field. A mount keeps no buffered bytes across an upgrade, so earlier truncations do not matter.

## Why it stays open

A write over existing bytes still gets `ESTALE`, because the shard cannot tell whether their extents are older than the write. That needs the version of each extent, which has not been tried.

## Tests

`K260_forgotten_change_drops_disjoint_bytes`. `K260_forgotten_change_drops_disjoint_overwrite` is expected to fail.
