# K686: a reboot beside two down voters stops a group

## Found by

An independent model-run test of storage nodes under directed faults.

## Symptom

Two voters are down, and a third reboots with intact drives. The group has no leader until one of the two returns, or `metadata recover` restarts it from the other three.

## Cause

Beside silent voters, the rule of [K3](K3-timeout-undoes-a-rename.md) assumes that one rebooted node has returned with old copies of *all* its drives.

## No rule of the voters alone is safe

Let A and B keep running, C reboot, and D and E stay down. In one run, D and E fail first. In another, a partition cuts off A and B at that time, and C, D and E elect a leader and acknowledge a change.
Then D and E fail, and C returns with all drives as they were before. A, B and C have the same drives and memory in both runs. So they either wait in the first run, or lose the change in the second.
A cluster of five nodes has nobody else to ask.

## A first attempt with delegates

`rejoin/delegation_model.rs` ran the production poll and confirmation rule with three delegates and up to three faults.

| Rule | Starts | Loses a change |
|---|---|---|
| That of 7321e86e | No | Only in [the remainder](../lost-state.md#the-remainder) |
| Trust a reboot, and ask the delegates even if no mark names them | Yes | Also with one old node beside two silent voters. Old metadata drives alone lose nothing |
| The same, and three voters confirm only together with two delegates | Yes | Never |

The second row fails because a delegation's first commit, and each commit beside slow delegates, needs only the voters' data drives. The third row needed what the model left out:

- Delegates that a rejoin finds without the old node, such as all members outside the group.
- A group that waits instead of using its data drives, so at least seven nodes, and a rule for clusters that shrink below that.
- Changes of membership that wait for their confirmation, or C, D and E could add voters and then confirm with four.
- A committed point after which the rule holds, since version 9 confirms without delegates.

## Fix

Each acknowledged entry leaves a trace on [a fourth node](../lost-state.md#a-fourth-copy). A rejoin without a leader asks all members for their marks. If all outside the group answer, and none has a mark beyond the best log, it no longer assumes an old node.

## What remains

Five nodes wait, by the proof above. `metadata recover` then keeps every change of the three running voters.

The group also waits beside a third failure: a further node that is down and not yet lost, or that has a dead metadata drive. It may hold the fourth copy.

## Tests

`voters/reboot_beside_two_down_voters_stops_shard` passes, and `voters/reboot_beside_two_down_voters_of_five_nodes` is expected to fail. The simulator's `metadata_drives::restarts` covers reboots, power cuts, old nodes and that recovery.
`any_two_absent_nodes_permit_a_start_only_with_fourth_copies` and `fourth_copies_are_safe_with_any_three_faults_and_are_needed` check the rule exhaustively.
