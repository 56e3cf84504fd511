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

The second row fails because a delegation's first commit, and each commit beside slow delegates, needs only the voters' data drives. The third row needs what the model leaves out:

- Delegates that a rejoin finds without the old node, such as all members outside the group.
- A group that waits instead of using its data drives, so at least seven nodes, and a rule for clusters that shrink below that.
- Changes of membership that wait for their confirmation, or C, D and E could add voters and then confirm with four.
- A committed point after which the rule holds, since version 9 confirms without delegates.

## Attempt with a fourth copy

0e13490c built that. A leader confirmed an entry of three voters only with a mark on a fourth node, voter or not. A rejoin without a leader asked all members for their marks, and assumed no old node if all outside the group answered.
The Raft membership held the group's rule, which moved by one confirmed step between `Optional`, `Required` for leaders, and `Established` for rejoins too.

Both models passed with any three faults, and so did the scenario, the simulator's tests, and a rolling upgrade from 7321e86e with a rollback. An independent model-run review lost none of 47,000 renames under random faults.
But its directed tests found five regressions, all in what the models omit: links, addresses and changes of members.

| Trigger | Result | Cause |
|---|---|---|
| The delegates are drained while two voters are down. After a power cut, one holder is old and two stay down | **A completed `mkdir` was lost** | Draining nodes are no members, so no rejoin asked them, and nothing repeated their marks |
| One host of 12, the leader, reaches only two followers | The shard stopped without a limit | Marks use no relay, and a leader that cannot confirm does not hand over |
| Two of six nodes are down, and the outside node changes its address | The cluster map stopped | The new address needs a commit, which needs that node's mark |
| Three of six nodes are destroyed | No commit, and `metadata recover` skipped the group | The step to `Optional` needed a fourth copy too |
| Two of six nodes return blank, and the outside node is dead | The same | A blank voter's node could store no mark |

The fix was also incomplete: the rule ended as soon as the only outside node was down. A loss, and a stop through one host, are worse than this bug, so it was undone.

The first row was foreseen, and wrongly taken for too rare. The stops were missed by assuming that a leader of a serving cluster reaches a fourth node; two witnesses suffice to confirm it.
A further attempt needs marks that are repeated before their holder leaves, relays and a handover for them, a recovery that knows the rule, and a model with changes of members.
Not tried alone: asking all members, only to block a start. That would narrow [K3](K3-timeout-undoes-a-rename.md) without any wait of a leader.

## Tests

`voters/reboot_beside_two_down_voters_stops_shard` is expected to fail. `reboot_beside_two_silent_voters_is_safe_only_if_each_bare_majority_needs_delegates` checks the table.

The simulator's `recovery_of_five_nodes_keeps_every_change_of_the_three_running_voters` shows that the operator's way out loses nothing. `voters/three_survivors_commit_after_destroyed_nodes` fails with 0e13490c.
