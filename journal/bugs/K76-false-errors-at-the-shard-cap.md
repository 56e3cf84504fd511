# K76: false errors at a shard's memory cap

## Found by

Model-run tests of tenants and of the metadata shards, and a model's review of the code.

## Symptom

Creations in flight and hard links failed with `ENOSPC` although there was space. `open(O_TMPFILE)` failed with `ENOENT` after a pause of the mount.

## Cause

- The leader placed an inode by its applied state, and recorded the refusal if earlier proposals then filled the shard. So it did if the only shard with space was unreachable.
- Only a link to another shard's inode could use the headroom.
- An inode on another shard needs a second request for its handle, and was deleted after 500 ms without one.

## Fix

- A creation that was placed below the cap and meets it is outdated, and is placed again. An unreachable shard yields a transient error.
- Every link may use the headroom.
- The inode's shard keeps it for 30 s or until its first open. If that is not enough, the mount creates an unnamed file again.

## Cost

A second log entry for the creations in flight when a shard fills.

## Tests

`concurrent_creations_and_links_succeed_while_a_shard_reaches_its_cap`, `unnamed_file_on_another_shard_is_created_by_a_delayed_mount`, and the scenarios
of `K76`.
