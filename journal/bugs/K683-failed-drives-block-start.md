# K683: drives that had failed long ago blocked the start after a power cut

## Found by

An independent model-run test of storage nodes under directed faults.

## Symptom

Two voters had each lost two of four data drives, all rebuilt. After a power cut that cost one other voter, the shard had no leader.

## Cause

Each configured drive that was not read counted as a possible holder of commit marks, so both voters counted as possibly old.

## Fix

The Raft log lists the data drives that may hold marks. A drive enters the list within a second of working. It leaves only while the node needs no mark and all its replicas are current.
A drive that fails at the power cut is therefore still missed, however long the group waits.

| Option | Assessment |
|---|---|
| Take failed drives from the cluster map | A restarted node reports a drive that has just failed in the same way, and the map's own replicas have no map yet |
| List the failed drives | An absent drive has no id, and its path can change with a reboot |
| Keep the list on the data drives | Takes a zone for ever, and does not help a node whose only drive has failed |

## Cost

The record needs protocol version 10, so it is written only after `upgrade finalize`. A node that has never lost a drive writes none.

A node without any working data drive now counts like a full one: it leaves no mark, and is not suspect for that. A list on an old metadata drive may also precede the replacement of failed drives.
Both are cases of [the remainder](../lost-state.md#the-remainder), and the model's fault `OldNode`: a change is lost only with two such nodes, both with old metadata drives, beside a silent voter.

## Tests

`voters/power_cut_waits_beside_rebuilt_drives`, `mark_drive_is_dropped_durably_and_only_by_a_current_node_without_marks`, and
`marks_are_complete_exactly_if_each_possible_set_of_copies_has_a_loaded_drive`, which checks all lists and all loaded sets of five drives.
