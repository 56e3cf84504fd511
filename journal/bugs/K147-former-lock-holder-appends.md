# K147: a buffered append committed after its writer had lost its lock

## Found by

A model-run review of the fix of [K103](K103-former-lock-holder-writes-journal.md), with network partitions.

## Symptom

Two holders of a lock file appended the same sequence number, and both `fsync` calls succeeded.

## Cause

Only the locked file's buffer was tied to the lock's session. An append to another file conflicts with nothing.

## Fix

Each write attaches its sender's exclusive locks to the file's buffer. No commit begins while one of them is in doubt, and its loss drops the buffered writes, also if the holder has been killed. An unlock that the shard has accepted ends the dependency.

## Failed attempts

The first version attached the locks before the fence, so a refused write dropped other processes' writes.

## Cost

After an outage of over 30 s, a holder's buffered writes are dropped with `EIO`, together with other processes' writes to those files.

## Tests

The `K147_*.py` scenarios.
