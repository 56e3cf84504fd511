# K178: import ignores user quota

## Found by

A model-run test of the admin commands.

## Symptom

`import` ignores the byte and inode limits of the files' owner, and exits with 0.

## Cause

Each inode was created and written as the importing user, and `chown` checks no quota.

## Fix

It is created with the owner of its source. A directory that an archive describes only after its contents still changes its owner later.

## Tests

The `K178` scenario.
