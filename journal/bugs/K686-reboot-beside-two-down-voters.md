# K686: a reboot beside two down voters stops a group (open)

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

## Attempt with delegates

`rejoin/delegation_model.rs` runs the production poll and confirmation rule with three delegates and up to three faults.

| Rule | Starts | Loses a change |
|---|---|---|
| The present one | No | Only in [the remainder](../lost-state.md#the-remainder) |
| Trust a reboot, and ask the delegates even if no mark names them | Yes | Also with one old node beside two silent voters. Old metadata drives alone lose nothing |
| The same, and three voters confirm only together with two delegates | Yes | Never |

The second row fails because a delegation's first commit, and each commit beside slow delegates, needs only the voters' data drives. The third row is not implemented. It needs what the model leaves out:

- Delegates that a rejoin finds without the old node, such as all members outside the group.
- A group that waits instead of using its data drives, so at least seven nodes, and a rule for clusters that shrink below that.
- Changes of membership that wait for their confirmation, or C, D and E could add voters and then confirm with four.
- A committed point after which the rule holds, since version 9 confirms without delegates.

## Tests

`voters/reboot_beside_two_down_voters_stops_shard` is expected to fail. `reboot_beside_two_silent_voters_is_safe_only_if_each_bare_majority_needs_delegates` checks the table.
