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

A node that was down during a revocation asks its seeds, its groups' voters and the nodes that those name. Until two have answered or it has a map, it serves only the cluster service.
That costs no recovery, which needs three nodes too.

## Failed attempts
None. A copy on the data drives would outlive a metadata drive, but finding it would cost a seek per zone at every start.

## Why it stays open
Three nodes that all missed a revocation, and reach only each other, have the same state and input as without it. Refusing them would end recovery, which runs without a quorum.
So `credentials revoke` refuses while a node does not answer, unless it is forced. A node whose seeds are all down must also accept a map leader's announcement, which a revoked node could send.

## Cost
A new log record, `RevokedSerials`. `metadata list` needs three running nodes.

## Tests
`revoked_serials_survive_reclamation_and_crashes`; the regression scenario `K54`.
