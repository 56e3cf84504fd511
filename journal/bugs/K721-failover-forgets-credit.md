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

After a failover, the last bytes of a shard's share can wait for a dead mount's session. It is an estimate: a mount can hold more than its share, and after a restart of all nodes no published value exists.

## Tests

`tests/regressions/run -m K721`.
