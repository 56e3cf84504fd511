# K684: a voter that could not lead kept four others without a leader

## Found by

An independent model-run test of storage nodes under directed faults.

## Symptom

After a power cut, one voter had an uncommitted entry and a hung metadata drive, or two broken links. The other four refused every candidate until that node was stopped.

## Cause

A restarted replica votes for no log behind the best answer, and lowered that bound only if its peer became silent.

## A failed attempt

For each 5.8 s that Raft runs without a leader, a replica counts one more of the peers with the longest logs as silent. It lowers its bound only if the poll would suffice without them, and never below any commit mark, theirs included.
So the timeout permits nothing that stopping that node would not.

| Option | Assessment |
|---|---|
| A node with a hung drive answers no poll | Misses broken links, and its marks and its term would be hidden too |
| Always ignore an entry that only one voter has | Loses a change to three old drives although the fourth holder works |

That is 10014cef. It passed the scenario and `power_cut_model`, which let the timeout expire only as one of three faults. The real timeout depends on time alone. An independent test gave three voters old drives, and made the intact holder take 16 s to load. The others elected a leader without it, and undid a rename and 3,000 files. So the change was undone, and the bug is open.

Not tried: a poll's reply that names the peer's committed log id, below which the bound never falls, and whether it is still loading.

## Tests

`voters/power_cut_waits_for_hung_voter_with_longest_log` is marked. `voters/rename_survives_old_drives_beside_slow_holder` fails with the attempt.
