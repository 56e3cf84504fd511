# K572: `close` waited for minutes beside restarting nodes

## Found by

A model-run test that filled eight shards while two nodes restarted every 8 s.

## Symptom

At 94% full, a `close` still waited after 143 s. In the simulator, 1 of 7 such seeds had a `close` above 60 s, and two more had 37 and 49 s.

## Cause

- A node that has restarted counts as flapping, so the cluster never counted as exhausted, and accepted writes never got their last resort. Its drive counted as slow, which added a segment of credit that did not exist.
- Each restart seals segments, whose tails no other shard could use. One shard held ten zones for 2% of a segment.

## Fix and cost

See [backed-credit.md](../backed-credit.md).

## What remains

The same test saw calls wait for 45 s above 92% without a fault. That was not reproduced. Both causes above need a restart, so they do not explain it.

## Tests

`simulator::space_waits::accepted_writes_commit_while_nodes_restart`.
