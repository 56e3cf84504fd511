# K196: an `O_TMPFILE` handle had no opener

## Found by

A model-run review of the mount.

## Symptom

`SEEK_DATA` broke the write lease of such a file's only user.

## Cause

Unlike `OPEN` and `CREATE`, `TMPFILE` did not record its caller. The mount needs that to [find a lease](K45-read-into-mapping-is-lost.md), and to [tie stores to their holder's locks](K145-former-lock-holder-stores.md).

## Fix

It records the caller too.

## Cost

None.

## Tests

The `K196` scenario.
