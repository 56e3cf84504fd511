# K113: removed replicas formed a second group

## Found by

A model-run fault test with a recorded history.

## Symptom

After all five voters of a shard had been replaced, two former voters returned, and a third restarted with an old drive. They elected a leader, which reset the zones of the real shard.

## Cause

The poll asked only the voters in the old logs. The other two answered that they had no replica, which is how blank drives answer.

## Fix

The poll includes the voters in the cluster map, so it finds the later membership, whose log the replica must then reach before it votes. The map's own replicas ask the seeds, and the voters in their peers' maps.

After a restart of all nodes no peer has a map, and the seeds may all be former voters. So a node stores a tombstone before it deletes a removed replica of the map.
It holds the leader's membership, and counts in a poll like that leader's log. A former voter now answers like a blank drive only if its drive is blank, which is a failure of its own.
Earlier releases stored no tombstones, so after their removals `seeds` must list a current voter.

## Cost

After a power cut the shards elect their leaders after the map, not beside it. A group with a blank voter also waits for silent witnesses. The log has a new record.

## Tests

`removed_replicas_form_no_second_group`, `tombstones_survive_reclamation_and_crashes` and `tests/regressions/run -m K113`.
