# K146: a job with an inherited lock escaped the fence

## Found by

A model-run review of the fix of [K103](K103-former-lock-holder-writes-journal.md), with network partitions.

## Symptom

After `flock 9; job &` and the shell's exit, the job lost the lock and renamed its file over the next holder's checkpoint.

## Cause

Holders were recognized by their ancestors, and the job had been reparented.

## Fix

A process also holds a lock if it, or an ancestor, has more descriptors of the locked file than it and its ancestors have opened. So a waiter or reader with its own descriptor does not count. FUSE locks do not appear in `fdinfo`, so `/proc` does not say which descriptor has the lock.

## Cost

While another process has an exclusive lock on the mount, a write lists the descriptors of its caller and of each ancestor, once in 10 s. A process that has inherited or duplicated another descriptor of that file counts as a holder.

## Tests

`K146_background_job_escapes_lock_fence.py`.
