# K332: a quota was exceeded while a shard was added

## Found by

Simulator seed 10500876 of d73f0b99.

## Symptom

A creation above an inode limit succeeded, just after a change of the leader of shard 0 during `set-shards`.

## Cause

That leader sends the sums of usage once all shards have reported, but it only counted the reports. A new shard that its map still lacked stood in for an old one, whose usage was then missing for 0.1 s.

## Fix

Each shard of the map must have reported.

## Cost

None.

## Tests

`report_of_new_shard_does_not_replace_that_of_another`.
