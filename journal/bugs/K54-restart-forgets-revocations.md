# K54: restarted nodes served revoked admin credentials

## Found by
A model-run test of revocation: all nodes restarted, and three voters of the cluster map booted late.

## Symptom
Revoked credentials exported the replicas and replaced the cluster map. With an earlier export, that undid their revocation.

## Cause
Revocations were only in memory and came with the first map. The recovery and Raft routes must work without a map.

## Fix
Each node keeps a growing set of serials in its Raft log, and applies it before it listens or connects. `credentials revoke` waits until the
running nodes have stored it. A restored map gets the union of all nodes' sets, and the recovery itself refuses revoked nodes as sources and voters.

A node that was down during a revocation asks its seeds, its groups' voters, the nodes that those name, and those that ask it. Without a map, it serves Raft once two have answered.
It serves a recovery, or starts a new replica, only once the answers cover half of its seeds. `credentials revoke` fails unless most nodes have stored the serial, so those two sets overlap.

## Failed attempts
With two answers for all routes, three nodes that had missed a revocation served it when they started alone. And a model-run review found that nodes with one seed found no second peer,
so `create` failed, as did a recovery with two surviving seeds. Hence the nodes that ask count as peers, and a node whose map has no leader keeps asking its seeds.

A copy on the data drives would outlive a metadata drive, but finding it would cost a seek per zone at every start.

## Why it stays open
Half of the nodes can miss a revocation, whose command then fails, although the map has it. If they later start alone, they have the same state and input as without it, after the loss of the
other half. Refusing them would end recovery, which runs without a quorum.

For the same reason a node that missed the revocation of a *node's* certificate accepts its holder as a peer or as the map leader, until it reaches a node that knows of it.

## Cost
A new log record, `RevokedSerials`. Without a map leader, the `metadata` commands need three running nodes and half of the seeds, so after a larger loss the operator must shorten `seeds`.

## Tests
`revoked_serials_survive_reclamation_and_crashes`; the regression scenario `K54`.

## Settled

The rules above were replaced by [one confirmation lease](../node-confirmation.md), which closes the open cases. All scenarios are strict.
