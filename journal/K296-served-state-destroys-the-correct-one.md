# K296: a wrong served state destroys the correct replica or its data

## Found by

A model-run test of the operator's procedures, on a shard that was upgraded from 8881a29 through 2004859.

## Symptom

Four replicas had a wrong state, and `status` named the correct fifth. After 12 s without a writer and the documented recovery from that replica, up to 26 of 784 fsynced files failed with `EIO`.
A drain of its node, or a downtime beyond the grace period, erased the replica, and `status` no longer reported a difference.

## Cause

The cleaner copied only what the served state mapped, and the source zones were then reset. The replacement of voters ignored divergence.

## Fix

While a leader reaches a divergent voter, its shard resets no zone, and neither a drain nor the balancer moves that voter.

## What stays open

Both resume while that voter is down. Not tried: a replicated record of the divergence, which would need a command that clears it for a destroyed node.

## Cost

Such a shard reclaims no space, and such a drain waits, until the operator has resolved the difference.

## Tests

`drain_keeps_a_divergent_voter`. No test in the repository shows the resets or the downtime: the original cases need the binaries of two earlier releases.
