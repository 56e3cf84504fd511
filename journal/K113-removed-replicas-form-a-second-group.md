# K113: removed replicas formed a second group

## Found by

A model-run fault test with a recorded history.

## Symptom

After all five voters of a shard had been replaced, two former voters returned, and a third restarted with an old drive. They elected a leader, which reset the zones of the real shard.

## Cause

The poll asked only the voters in the old logs. The other two answered that they had no replica, which is how blank drives answer.

## Fix

The poll includes the voters in the cluster map, so it finds the later membership, whose log the replica must then reach before it votes. The map's own replicas ask the seeds, and the voters in their peers' maps.

## Why it stays open

One case remains, for the map's group alone: the same faults together with a restart of all nodes, if no seed and no former voter has a later replica.
The three replicas then have the same state and answers as the majority of a group with two blank drives, which must start.

## Cost

After a power cut the shards elect their leaders after the map, not beside it. A group with a blank voter also waits for silent witnesses.

## Tests

`removed_replicas_form_no_second_group`.
