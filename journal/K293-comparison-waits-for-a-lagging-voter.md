# K293: a comparison with a majority waited for a lagging voter

## Found by

A model-run test of a lead, in the replication crate. One attempt on real processes did not show it.

## Symptom

Four voters restarted while the drive of the fifth hung. Three had the same state, but the leader stayed unverified, and so would not serve a shard.

## Cause

A comparison ended early only if all digests so far were equal. After a divergent one, it waited for a voter that answered but applied nothing.

## Fix

It selects a state as soon as that has a majority, which no later digest can change.

## Tests

`comparison_with_a_majority_does_not_wait_for_a_lagging_voter`.
