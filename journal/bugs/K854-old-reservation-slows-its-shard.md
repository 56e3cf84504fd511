# K854: an old reservation slowed the other files of its shard

## Found by

An independent model-run review of 31aac77e.

## Symptom

Beside a reservation of 2% at 85%, `fallocate` of 12 MiB took 0.95 s instead of 0.01 s, and a write of 24 MiB with `fsync` 0.40 to 0.58 s instead of 0.16 s. No release had this.

## Cause

All reserved bytes of a shard reduced its share ([K750](K750-reservations-lack-their-padding.md)). That is needed only for grants which the other shards may not know of yet.

## Fix

Only the bytes above the minimum of four samples, one each second, reduce it.

## Cost

The share is still smaller for up to 4 s after a reservation or a failover.

## Tests

`only_recent_reservations_reduce_the_share`. `concurrent_reservations_stay_within_available_bytes` now lets reservations settle.
