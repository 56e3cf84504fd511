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

## Failed attempts
None. A copy on the data drives would outlive a metadata drive, but finding it would cost a seek per zone at every start.

## Why it stays open
A node that was down during a revocation, and reaches no node that knows of it, has the same state and input as without the revocation. It must serve both cases or neither,
and neither would end recovery, which runs without a quorum. So `credentials revoke` refuses while a node does not answer, unless it is forced.

## Cost
A new log record, `RevokedSerials`. A node that was down during the revocation, or has a blank metadata drive, cannot know it before its first map.

## Tests
`revoked_serials_survive_reclamation_and_crashes`; the regression scenario `K54`.
