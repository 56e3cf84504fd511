# K851: concurrent reservations refused each other

## Found by

An independent model-run test of the core.

## Symptom

Two files on different shards of an empty cluster each reserved 60% at once, and both calls failed with `ENOSPC`.

## Cause

Each shard counted the other's waiting request against its own.

## Fix and cost

A large reservation is refused only for the requests of lower shards; see [K750](K750-reservations-lack-their-padding.md#concurrent-reservations).

## Tests

`tests/regressions/run -m K851` and `exactly_one_of_exclusive_reservations_is_granted_for_any_tickets`.
