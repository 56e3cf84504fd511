# K870: a late heartbeat made a candidate depose its leader and lose

## Found by

The simulator's `checkpoint_keeps_its_limit_if_the_delay_of_the_leader_jumps_by_a_lease`, with other seeds than its default.

## Symptom

The delay of a leader's link jumped by 373 ms, just above the lease. A checkpoint then took up to 2.4 s, against a limit of 1.5 s.

## Cause

The followers' leases end, and they grant a pre-vote. The delayed heartbeat then arrives and renews their leases, so they refuse the vote itself. The candidate's new term deposes the leader, and the group waits for a second election.

## Fix

A voter that has granted a pre-vote holds back the messages of earlier terms for one heartbeat interval, in which the request for its vote arrives. Only the timing changes, so no rule of safety is affected.

| Build | Seeds above 1.5 s | Worst |
|---|---|---|
| Without the wait | 6 of 12 | 2.38 s |
| With it | 0 of 14 | 1.46 s |

## Cost

If the candidate does not stand after all, the leader's next append waits up to 90 ms on that voter.

## Test

That test now also runs seed 3, which takes 2.18 s without the fix.
