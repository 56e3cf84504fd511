# K251: a reboot beside a hung metadata drive stops a group

## Found by

A model-run test of a recorded history under faults.

## Symptom

One voter is down, the metadata drive of a second hangs, and the host of a third reboots. The group elects no leader, although three voters have current drives. The same holds for two hung drives.
`status` names no hung drive. No data is lost, and the group continues once the stopped voter starts.

## Cause

The fix of [K3](K3-timeout-undoes-a-rename.md). A rebooted replica waits until three peers have stored its generation, and a hung drive stores nothing.

## Why it stays open

Without that wait, a node that returns to its former host can undo a change, which is worse.

Not tried: letting a peer with a hung drive store the generation in its log mark.

## Tests

`K251_reboot_beside_hung_metadata_drive` is expected to fail.
