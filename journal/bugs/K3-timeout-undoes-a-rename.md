# K3: an old drive and two late voters undid a rename

## Found by

The model check of the lost-state rule, and model-run tests on real processes.

## Symptom

Three voters committed a rename. One returned with an old metadata drive, and the other two started after `peer_boot_timeout`. The rename was undone.

## Cause

After that timeout, any majority of answers sufficed.

## Fix

A replica that is not known to be current proceeds only if the silent, blank and possibly old voters are no majority. Otherwise it waits, and `metadata recover` counts it as absent.
So the operator's way out is the existing recovery, which also fences the late voters and skips their ids. It now needs only three nodes.

A node that returned to a former host, with that host's old drive, found a matching log mark and took itself for current. But its start on the other host had no mark, and
every such start needs three other running voters. So those now store a generation of the replica first, and any two later answers include one of them.

A voter that joined later had no generations, so a former host's mark counted again after a replacement. Heartbeats, the first append of each stream and their replies now carry the members' generations.
A learner thus stores them before its first entry, and a voter that missed a start learns of it from the next leader.
Requiring two answers from the replica's own membership was tried first. A model-run review showed that it stopped a group with three current voters, one of which had missed a replacement.

## What that fix left open

Two whole nodes that are set back, two that were down at the commit, and a silent fifth leave the same drives as a power cut that destroys one node. No rule can tell them apart,
so that case still proceeds after the timeout, unless the [log marks](K20-restart-waits-for-a-dead-voter.md) show the old drives.

Those are three faults. Waiting instead stops a cluster for good after a power cut and one fault. That was tried with a `peer_boot_timeout` of 24 h:
`voters/name_survives_two_old_drives_after_power_cut` then passed, but four intact nodes of five still served nothing when the run ended, after 60 s.

A model-run review returned two nodes to their former hosts, beside a third that had been down. Those three have the state of a plain restart with two dead voters, which must proceed
([K20](K20-restart-waits-for-a-dead-voter.md)), so the generations do not help: `voters/rename_survives_two_former_hosts`.

Not tried: commits on four voters, with a mark on the data drives before any commit on three. It would keep a power cut with two destroyed voters automatic, but every commit would wait for the second slowest voter.

## Second fix

The timeout is gone. Commit marks and generations on the data drives show an old metadata drive, and a command that only three voters hold waits for them.
[lost-state.md](../lost-state.md#evidence-instead-of-a-timeout) has the options, and the proof for the remainder.

## An attempt at the remainder

With six or more nodes, a mark on a fourth node revealed two and three old nodes (0e13490c). It was [undone](K686-reboot-beside-two-down-voters.md#attempt-with-a-fourth-copy) for its regressions.
`voters/name_survives_two_old_nodes_after_power_cut` shows the remainder on five nodes, where no fix is possible, and is expected to fail.

## Cost

A group stops until an operator acts if two voters are gone for good and a third has rebooted without catching up. The recovery ends all sessions.

A rebooted replica writes one more header, as does each peer, and must reach three peers itself. The header has a new field. A heartbeat and its reply each grow by up to 100 bytes, in wire protocol 8.

## Tests

`two_old_drives_wait_for_the_only_voter_with_a_change`, `three_old_drives_wait_for_a_recovery`, `rejoin_is_safe_with_three_faults_and_live_with_two`,
`tests/regressions/run -m K3`, `no_timeout_drops_writes_that_only_late_nodes_hold`, `log_mark_of_a_former_host_does_not_vouch_for_its_old_drive`,
`power_cut_that_destroys_two_voters_waits_for_a_recovery` and `rule_is_safe_with_old_drive_and_two_late_peers`.
