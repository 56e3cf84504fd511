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

## What that fix left open

- Only the leader's memory has that record. Resets and replacement resume if the leader changes or restarts while the voter is down. Not tried: a replicated record.
- A divergent voter that falls behind the purged log receives a snapshot, which overwrites its state.

## Failed attempt

The leader sent no snapshot to a divergent voter. Such a voter never catches up, so it acknowledges nothing. With two of them and one more voter down, the group committed no write in 20 s, although four of five voters ran. The change was undone.

## Second fix

A divergent replica writes a preserved copy of its state, and reports the highest allocation id in it. The leader commits that id to the replica's entry in the Raft membership.
The shard keeps the zones up to that id, and reclaims all later ones. `metadata recover --preserved` starts from the copy.

| Option | Assessment |
|---|---|
| The record as a command of each state machine | Two implementations, and a divergent state would apply it too |
| The set of the state's segments | Exact, but its size has no bound. The id pins only a few more zones: those that awaited a reset |
| Ask the replica before each reset | Reclaims nothing while that replica is down |
| Copy the state only before a snapshot replaces it | The zones that it maps by then were not pinned |
| Replace the state at once | A recovery from the replica, which has all later changes, would be impossible |

A replica that diverges again after a snapshot has replaced its state keeps the first copy. It refuses further snapshots and pins all zones until an operator erases it. Scrub does not read the copy; a recovery reports damage in it.

## Cost of the first fix

Such a shard reclaims no space, and such a drain waits, until the operator has resolved the difference. A divergent voter that is down is replaced only after a `drain`.
Writers that continue use up the empty zones and then block: a model-run test that replaced one file of 16 MiB on 1.4 GiB of drives blocked at write 67, until the replica was erased. c6e99a02 completed all 150 writes.
The repair then has no empty zones either, so the columns of a dead divergent voter's node stay degraded after the grace period, until its `drain`.

## Tests

`drain_keeps_a_divergent_voter` and `stopped_divergent_voter_is_kept_until_it_is_drained_or_erased`.
`new_leader_keeps_a_stopped_divergent_voter`, `divergent_voter_keeps_its_state_after_the_log_is_purged`, and the simulator's `space_is_reclaimed_beside_a_divergent_replica`
and `preserved_state_recovers_its_files_after_the_served_state_has_freed_them`.
