# K101: a full cluster was healthy, and the status page misled

## Found by

A model-run test of the status page in Chromium.

## Symptoms, causes and fixes

| Symptom | Cause | Fix |
|---|---|---|
| `healthy` beside "0 B available" | Only a recently refused write counted | A full cluster is `degraded` |
| "Nothing pending" for segments without redundancy | The card looked only at pending bytes, which are zero during the grace period | It shows that they wait |
| The page offered addresses that serve no page | They were the RPC addresses | It names the hosts, and `status_listen` |
| The table and the panel marked different drives | One was ordered by id, the other by the configuration | The status has each drive's index |
| Without a quorum, the serving node "does not answer" | Its reply takes longer than one refresh | A late reply names both causes; only an error blames the node |
| A paused node showed the previous node's drives | The panel changed with the reply | It is cleared first |
| "pauses repeatedly" after one pause | A reported delay counts in every tick | The message claims no repetition |
| A third of the capacity used, but nodes at 95% | Zones include the trash and garbage | The card shows the trash, and the column is named for zones |
| Current throughput above a finished job's directory | The table lists only finished bursts | Its heading says so |

## Cost

`wait-healthy` does not return while the cluster is full.

## Tests

The regression scenario `K101`, and `tests/monitoring/run`.
