# K830: a failover of the root's shard repeats for minutes beside 1,500 mounts

## Found by

The [runs at full size](../full-size-runs.md#with-faults) of 285d0a61.

## Symptom

| Trigger | Stall | Elections |
|---|---|---|
| The leader is killed during a checkpoint, and another node is paused for 8 s | A checkpoint of 104.7 s, and a read of 98 s | 27 |
| The leader is paused for 8 s, and another node is cut off from the mounts | A checkpoint of 37.7 s | About 10 |
| No fault. The leader hands over because "its link is slow", as 1,408 readers start on new mounts | For 17 s, the readers fall to 1% of their pace, and the churn nearly stops | 4 in all groups |

Every path begins on that shard, so all jobs stall. No call failed. Six further faults of that leader gave checkpoints of 1.6 to 6.5 s. With 88db1097, a pause gave 2.6 s, on other machines.

## Cause

**Not established.** In the longest stall, two voters led in turn. While they led, their machines used about 45% to 65% of three cores, and lost 13% to 40% of their demand to steal. Commits took 0.25 to 1.6 s, of which applying took up to 0.76 s,
and the log grew by about 45 entries a second, against 700 afterwards. The voters were reported as flapping, and mounts relayed their calls to them.

The lead is a profile of a new leader, from the checkpoint of 6.5 s. In its first three seconds, 33 of 103 samples were in `CreditTable::estimate_inherited_space`, and few afterwards.
It came with the fix of [K721](K721-failover-forgets-credit.md) (3e3152b8), so release 7321e86e does not have it. Until every session has reported in the new term, each access to the credit table lists and looks up all sessions,
while it holds the table's lock and reads the shard's state. Every mount's report is such an access, so the work grows with the square of the mounts. A leader that falls behind is replaced, and its successor starts again.

No profile covers one of the long stalls, and no run had that call removed.

A wrong guess: the stall without a fault was first blamed on a storage machine with 90% steal. But the slow calls waited for shard 0, of which that machine was no voter.

## Fix

None yet. Not tried: computing that estimate once a second, or counting the sessions that have not reported.

## Tests

None.
