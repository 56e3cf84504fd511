# K854: an old reservation slowed the other files of its shard

## Found by

An independent model-run review of 31aac77e.

## Symptom

Beside a reservation of 2% at 85%, `fallocate` of 12 MiB took 0.95 s instead of 0.01 s, and a write of 24 MiB with `fsync` 0.40 to 0.58 s instead of 0.16 s. No release had this.

## Cause

All reserved bytes of a shard reduced its share ([K750](K750-reservations-lack-their-padding.md)). That is needed only for grants which the other shards may not know of yet.

## Failed attempt

It is open. d8758560 had the change below, together with those for K852 to K854, and was undone: with it, reserved writes stalled for 120 s in seed 2 of `accepted_and_reserved_bytes_commit_after_random_calls_at_a_limit`. The cause was not traced, so the change may only have moved the timing.

Only the bytes above the minimum of four samples, one each second, reduce it.

## Its cost

The share is still smaller for up to 4 s after a reservation or a failover.

## Tests

Only d8758560 has one.
