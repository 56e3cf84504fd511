# K296: a wrong served state destroys the correct replica or its data

## Found by

A model-run test of the operator's procedures, on a shard that was upgraded from 8881a29 through 2004859.

## Symptom

Four replicas had a wrong state, and `status` named the correct fifth. After 12 s without a writer and the documented recovery from that replica, up to 26 of 784 fsynced files failed with `EIO`.
A drain of its node, or a downtime beyond the grace period, erased the replica, and `status` no longer reported a difference.

## Cause

The cleaner copied only what the served state mapped, and the source zones were then reset. The replacement of voters ignored divergence.

## Fix

While a leader knows a divergent voter, its shard resets no zone, `status` names that voter, and nothing replaces it.
The leader remembers the divergence during the voter's downtime, until the voter is verified, is erased, or is silent on a node that an operator drains.

## What stays open

- Only the leader's memory has that record. Resets and replacement resume if the leader changes or restarts while the voter is down. Not tried: a replicated record.
- A divergent voter that falls behind the purged log receives a snapshot, which overwrites its state.

## Failed attempt

The leader sent no snapshot to a divergent voter. Such a voter never catches up, so it acknowledges nothing. With two of them and one more voter down, the group committed no write in 20 s, although four of five voters ran. The change was undone.

## Cost

Such a shard reclaims no space, and such a drain waits, until the operator has resolved the difference. A divergent voter that is down is replaced only after a `drain`.
Writers that continue use up the empty zones and then block: a model-run test that replaced one file of 16 MiB on 1.4 GiB of drives blocked at write 67, until the replica was erased. c6e99a02 completed all 150 writes.
The repair then has no empty zones either, so the columns of a dead divergent voter's node stay degraded after the grace period, until its `drain`.

## Tests

`drain_keeps_a_divergent_voter` and `stopped_divergent_voter_is_kept_until_it_is_drained_or_erased`.
Expected failures: `new_leader_keeps_a_stopped_divergent_voter`, `divergent_voter_keeps_its_state_after_the_log_is_purged`, and for the blocked writes the simulator's `space_is_reclaimed_beside_a_divergent_replica`.
No test in the repository shows the lost files: the original cases need the binaries of two earlier releases.
