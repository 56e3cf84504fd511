# Short outages of a mount's link leak open segments

## Found by

A model-run test of checkpoints under network faults.

## Symptom

After 60 outages of 1.2 s, about 40 of 93 segments stayed open without a live byte, and writes failed with `ENOSPC` at 70% full.

## Cause

A stalled `GrantStripe` was repeated through a relay, served and released. TCP then delivered the first copy, which got a stripe that nobody wrote or released. A late `ReserveSpace` could likewise recreate a reservation.

## Fix

With the last event of a repeated request or a reservation, the writer retires its id, and the leader refuses that id afterwards. A copy of a confirmed reservation changes nothing. Retired ids end with the term, so a stripe that is not durable after 5 minutes also counts as failed.

## Cost

Up to 16,384 ids, about 0.4 MB, for each stream of a shard's leader.

## Tests

The `K116` scenario. In `allocation`, `late_copy_of_a_retired_request_gets_no_space` and `segment_is_sealed_although_its_writer_never_reports_a_stripe`.
