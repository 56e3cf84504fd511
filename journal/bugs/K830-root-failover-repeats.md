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

The fix of [K721](K721-failover-forgets-credit.md) (3e3152b8) added `CreditTable::estimate_inherited_space`, so release 7321e86e does not have it. Until every session had reported in the new term, each access to the credit table listed and looked up all sessions,
while it held the table's lock and read the shard's state. Every mount's report is such an access, so the work grew with the square of the mounts.

That function had 33 of 103 samples in a new leader's first three seconds, and 171 of 687 and 81 of 311 on one voter during stalls of 39 and 20 s.
In the longest stall, two voters led in turn. Commits took 0.25 to 1.6 s, of which applying took up to 0.76 s, and the log grew by about 45 entries a second, against 700 afterwards.
The voters were reported as flapping, and each successor started the same work again. Which timeout ended each term was not traced.

A wrong guess: the stall without a fault was first blamed on a storage machine with 90% steal. But the slow calls waited for shard 0, of which that machine was no voter.

## Fix

The leader lists its sessions once a second, and removes each from that list when it reports (fd1312fe). In two successive runs on the same cluster, the root shard's leader was killed and paused in turn, each time beside a second fault:

| Code | Checkpoints, in seconds | Steal: median of the storage machines |
|---|---|---|
| 285d0a61 | **38.6**, 5.41, **20.4**, 3.42, 1.76, **29.7**, 2.16, 3.19, 2.97 | 16% |
| fd1312fe | 1.90, 1.63, 1.61, 2.86, 1.63, 2.18, 1.61, 1.48, 1.68, 1.05 | 10% |

The three long stalls had 4 to 10 elections each, counted over all groups. With the fix, no interval had more than three. Five further faults of that run hit other shards' leaders, and gave 1.39 to 5.18 s, which is [K501](K501-checkpoint-beside-a-failing-leader.md).
The runs did not alternate, and steal was falling.

## Cost

The estimate can count an ended session for up to a second longer.

## Tests

`inherited_space_follows_the_reports_with_one_listing_for_each_expiry` counts the listings, and fails if each call lists again. No test has that many mounts.
