# K146: a job with an inherited lock escaped the fence

## Found by

A model-run review of the fix of [K103](K103-former-lock-holder-writes-journal.md), with network partitions.

## Symptom

After `flock 9; job &` and the shell's exit, the job lost the lock and renamed its file over the next holder's checkpoint.

## Cause

Holders were recognized by their ancestors, and the job had been reparented.

## Fix

A process also holds a lock if it, or an ancestor, has more open file descriptions of the locked file than it and its ancestors have opened. So a waiter or reader with its own descriptor does not count. FUSE locks do not appear in `fdinfo`, so `/proc` does not say which descriptor has the lock.

## Failed attempts

The first version counted descriptors, and looked for the opening thread only at the scan. It fenced readers that had duplicated a descriptor, or whose thread had exited.

## Cost

An open reads its caller's ancestors from `/proc`, once in 10 s for each thread. While another process has an exclusive lock on the mount, a write lists the descriptors of its caller and of each ancestor, once in 10 s. A process that has inherited another descriptor of that file from a process that has exited counts as a holder.

## Tests

The `K146_*.py` scenarios.
