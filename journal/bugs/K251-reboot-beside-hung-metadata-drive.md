# K251: a reboot beside a hung metadata drive stops a group

## Found by

A model-run test of a recorded history under faults.

## Symptom

One voter is down, the metadata drive of a second hangs, and the host of a third reboots. The group elects no leader, although three voters have current drives. The same holds for two hung drives.
`status` names no hung drive. No data is lost, and the group continues once the stopped voter starts.

## Cause

The fix of [K3](K3-timeout-undoes-a-rename.md). A rebooted replica waits until three peers have stored its generation, and a hung drive stores nothing.

## Fix

A peer writes each queued generation to its log mark, and a restarted process queues it again. Once its drive has hung for the term timeout, the peer reports the generation as stored.
A reboot erases the mark, but that peer then learns the generations from its own poll.

If the map does not answer, `status` asks the seeds for the faults of their metadata drives.

## Cost

Wire protocol 8, and a new field in the log mark.

## Tests

The `K251` scenarios and `log_mark_restores_a_generation_that_was_not_durable`.
