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

That is 10014cef. It passed the scenario and `power_cut_model`, which let the timeout expire only as one of three faults. The real timeout depends on time alone. An independent test gave three voters old drives, and made the intact holder take 16 s to load. The others elected a leader without it, and undid a rename and 3,000 files. So the change was undone.

## Fix

The bound stays, and the replica reaches it: before Raft starts, it copies the missing entries from a peer with the best log. That peer answers from memory, also with a hung drive. No timeout takes part, and no entry is given up.

Raft's proof needs only that each log is a prefix of one that a leader had, and that a voter keeps what it has acknowledged. The copy only appends, after an entry with an equal id, and only up to the adopted term. No leader counts it as an acknowledgement.

## Cost

A new request, so the fix needs `upgrade finalize`. A change that was never acknowledged now takes effect more often, which was always possible.

The copy is tried once, and never truncates. So by reading, the wait remains if that request also fails on all four voters, or if each of them has an uncommitted entry that the hung voter lacks.

## Tests

`voters/power_cut_waits_for_hung_voter_with_longest_log`, also with `--broken-links`, and `hung_voter_with_an_uncommitted_entry_does_not_prevent_an_election`.
`power_cut_model` has a stalled node and a failing copy, and finds the outage without the copy. `voters/rename_survives_old_drives_beside_slow_holder` fails with the first attempt.
