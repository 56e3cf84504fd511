# K225: restarted nodes join the cluster map from before a recovery

## Found by

A model-run test of the operator's procedures.

## Symptom

After a recovery and a stop of the whole cluster, the nodes that had been named as destroyed started with most others, but before the restored voters. A mount saw a rename undone, and a file that it had fsynced later disappeared.

## Cause

A node without a restored replica knew of the restore only from the map in its memory.

## Fix

Every node stores the minimum term of the map's group on its metadata drive. It follows no leader of an earlier term, and an earlier replica does not start once its poll of the seeds returns that term. A later recovery chooses a term above it, and `create` refuses such a node.

The term deletes no replica, because a node may have it from an earlier filesystem with the same cluster id.

## Cost

A new record on the metadata drives. Old voters that reach no such node when they start still cannot know of the recovery.

## Tests

The `K225` scenario, and `min_map_term_survives_reclamation_and_crashes`.
