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

A truncation or hole leaves no extent, so it still failed a write anywhere in the file. From the rules `V6` on, the state and its snapshots have the ranges of the last 65,536, as a list for each file.
A removal of the whole file, as by `O_TRUNC`, deletes the earlier rows of that list.

Only commands from rules version `V5` on set these fields. A mount keeps no buffered bytes across an upgrade, so earlier changes do not matter.

## Cost

By calculation, an extent takes 0 to 3 more bytes of memory and 3 to 5 more in a snapshot, while its file has had under 65,536 commits.
The removed ranges take up to 13 MiB for each replica and 4 MiB of a snapshot, outside the memory cap. They need protocol version 8.

## Why it stays open

After 65,536 later removals on its shard, a truncation or hole again fails a write anywhere in the file. Without a limit the table would grow with every removal, because a shard does not know the oldest buffered write.
The same holds for a file whose data version exceeds 2³² − 2, as it can after a recovery, if its last removal preceded the rules `V6`.
If a relocation merges the extent under a write with another mount's later one, both have the later version.

## Tests

`coherence/paused_stores_survive_disjoint_writes`, `coherence/paused_overwrite_survives_disjoint_write`, `coherence/paused_write_survives_disjoint_hole`, and the unit tests `forgotten_write_conflicts_only_with_its_own_bytes` and `forgotten_removal_conflicts_only_with_its_own_range`. `coherence/paused_write_survives_remote_hole_and_truncations` is expected to fail.

## Settled by range leases

The mechanism above is gone; see [range-leases.md](../range-leases.md). A disjoint change is compared with the expired holder's own record, which no other file can evict.
