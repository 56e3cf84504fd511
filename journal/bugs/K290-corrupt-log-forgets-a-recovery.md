# K290: a corrupt Raft log forgot the term of the last recovery

## Found by

A model's reading of the replay, after a lead that `format --force` drops the revocations of a corrupt log.

## Symptom

That lead did not reproduce: on five real nodes with several corrupt frames each, a new filesystem still refused the certificate. A serial is lost only with the frames that hold it.
But in a test of the store, a gap in the log erased the map's minimum term, although its frame was valid. Such a node would accept the voters that a recovery replaced ([K225](K225-restarted-nodes-join-old-cluster-map.md)).

## Cause

At a gap, the replay kept only the revocations.

## Fix

It keeps that term too.

## Tests

`corrupt_log_keeps_revocations_and_min_map_term_of_valid_frames`.
