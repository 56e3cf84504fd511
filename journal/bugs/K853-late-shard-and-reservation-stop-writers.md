# K853: a late shard and a reservation stopped all writers

## Found by

An independent model-run review of fcc6c724.

## Symptom

All nodes started except three voters of one shard. With 40% live and 20% reserved, a write to another shard waited for over 60 s. No release had this.

## Cause

The fix of [K723](K723-unreported-shard-counts-as-empty.md) granted only the writable segments beyond all reservations. The cleaner stops at its target, which was below them.

## Failed attempt

It is open. d8758560 had the change below, together with those for K852 to K854, and was undone: with it, reserved writes stalled for 120 s in seed 2 of `accepted_and_reserved_bytes_commit_after_random_calls_at_a_limit`. The cause was not traced, so the change may only have moved the timing.

The garbage that the other shards report counts too, less the usual margin. It cannot include live bytes of the late shard. Raising the cleaner's target was rejected, because writers would wait until it had freed all reserved bytes.

## Its cost

The late shard's own garbage is unknown, so writers still wait if only that covers the reservations.

## Tests

`tests/regressions/run -m K853`, marked.
