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
Stores are then merged by value, and a write commits unless its range has a later extent, which such a change would have left.

Each extent stores the data version of its commit, and relocation keeps it. A commit lists the later versions that its own mount has produced, whose writes it may replace.

Only commands of rules version `V5` set these fields. A mount keeps no buffered bytes across an upgrade, so earlier changes do not matter.

## Cost

By calculation, an extent takes 0 to 3 more bytes of memory and 3 to 5 more in a snapshot, while its file has had under 65,536 commits.

## Why it stays open

A forgotten truncation or hole leaves no extent, so it still fails a write anywhere in the file. Storing its range has not been tried.
If a relocation merges the extent under a write with another mount's later one, both have the later version.

## Tests

`K260_forgotten_change_drops_disjoint_bytes`, `K260_forgotten_change_drops_disjoint_overwrite` and the unit test `forgotten_write_conflicts_only_with_its_own_bytes`. `K260_forgotten_hole_drops_disjoint_write` is expected to fail.
