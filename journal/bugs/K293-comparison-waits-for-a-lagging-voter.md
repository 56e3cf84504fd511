# K293: a comparison with a majority could wait for a lagging voter

## Found by

A model's reading of the code.

## Symptom

None was observed. Four voters, one of them divergent, were restarted while the drive of the fifth hung. Without the change, the leader was still verified, once on real processes and once in the replication crate.

## Cause

A comparison ended early only if all digests so far were equal. If a divergent one arrived before the third equal one, it would wait for any voter that answers but applies nothing.

## Fix

It selects a state as soon as that has a majority, which no later digest can change.

## Tests

No test fails without the change. `comparison_with_a_majority_does_not_wait_for_a_lagging_voter` runs the case above.
