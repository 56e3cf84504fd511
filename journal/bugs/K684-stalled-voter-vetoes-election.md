# K684: a voter that could not lead kept four others without a leader

## Found by

An independent model-run test of storage nodes under directed faults.

## Symptom

After a power cut, one voter had an uncommitted entry and a hung metadata drive, or two broken links. The other four refused every candidate until that node was stopped.

## Cause

A restarted replica votes for no log behind the best answer, and lowered that bound only if its peer became silent.

## Fix

For each 5.8 s that Raft runs without a leader, a replica counts one more of the peers with the longest logs as silent. It lowers its bound only if the poll would suffice without them, and never below any commit mark, theirs included.
So the timeout permits nothing that stopping that node would not.

| Option | Assessment |
|---|---|
| A node with a hung drive answers no poll | Misses broken links, and its marks and its term would be hidden too |
| Always ignore an entry that only one voter has | Loses a change to three old drives although the fourth holder works |

## Cost

Such a start takes 6 s longer. A voter that needs longer than that to load its state now counts as one failure, which matters only beside three old metadata drives.

## Tests

`voters/power_cut_waits_for_hung_voter_with_longest_log` and `group_recovers_when_peer_with_best_log_answers_but_cannot_lead`.
`power_cut_model` has the fault `Stalled`, checks that one fault leaves a group able to elect, and lets the timeout expire without cause as one of its three faults.
