# K226: the incomplete copy of a recovery cannot be removed

## Found by

A model-run review of the fix for K177.

## Symptom

After an interrupted recovery, root could not remove its temporary file or that file's directory. The error was `EOVERFLOW`.

## Cause

The file belongs to `(uid_t) -1`, which exempts it from quotas. The kernel refuses to change an inode with that owner.

## Fix

A mount shows that owner as root.

## Tests

The `K226` scenario.
