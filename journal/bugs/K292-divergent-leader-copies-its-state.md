# K292: a divergent leader copied its state to a new voter

## Found by

A model-run test of the operator's procedures, on a shard that was upgraded from 8881a29 through 2004859.

## Symptom

Two replicas were divergent. The cluster restarted, and a correct voter returned with a blank metadata drive. The shard then served the divergent state: 385 of 777 files had wrong bytes.

## Cause

With two replicas on each side, no comparison succeeded. Only a recovery used the stored result of the last one, so a divergent replica led the group and filled the new voter, which gave its state the majority.
A model-run test of the first fix got the same result through a snapshot to a correct voter that lagged.

## Fix

A replica whose stored result is divergent stands last in elections, adds no voter, sends no snapshot, and hands over to any ready voter, even an unverified one.

## Tests

`blank_voter_does_not_receive_a_divergent_state_after_a_restart` and `lagging_voter_does_not_receive_a_divergent_snapshot_after_a_restart`. The original case needs the binaries of two earlier releases, so it is not a scenario.
