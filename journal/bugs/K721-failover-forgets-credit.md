# K721: a new leader forgot the space that mounts held as credit

## Found by

An independent model-run test of the core.

## Symptom

A mount with 78 MiB of buffered writes was cut off while the shard's leader restarted. Another mount got all the space, and the first one's `fsync` hung.

## Cause

A new leader inherited credit only for quotas.

## Fix

Until all sessions have reported or ended, each mount that has not reported counts with one mount's share of the shard's space, in all at most with the credit that the previous leader published.

Counting the whole published credit was rejected. On a small cluster that is the shard's whole share, so each failover would stop all writers for up to 3 s, or 30 s beside a dead mount.

## Cost

After a failover, the last bytes of a shard's share can wait for a dead mount's session. It is an estimate: a mount can hold more than its share.

## What remains

After a start of all nodes, no published value exists. One attempt counted each silent mount with its whole share then. But a power cut also kills the mounts, whose sessions then held the space for 30 s: in simulator seed 10850072, a write waited for over 5 s without a fault. It was undone.

Until a shard has a leader, the others know nothing of its credit either. The fix of [K723](K723-unreported-shard-counts-as-empty.md) does not cover it: with that fix, a mount that has accepted 35% of the space still waits for a deletion, while one with 25% commits.

| Not built | Reason |
|---|---|
| Record credit like reservations | Credit is spent within a millisecond of its grant, so each grant would have to wait for a change of the map |
| Withhold the late shard's whole share | A grant that waits for the other shards' reports can take all available bytes, so only stopping all writers is safe |

## Tests

`tests/regressions/run -m K721`, and `credit_of_a_late_shard_keeps_its_space`, which is expected to fail.
