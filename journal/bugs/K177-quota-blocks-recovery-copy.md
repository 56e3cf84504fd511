# K177: quota blocks recovery copy

## Found by

A model-run test of the admin commands.

## Symptom

A quota refuses the copy by which a recovery separates the two names of a renamed file, although the file is readable and the cluster is empty. They stay hard links, so a write to the old name destroys the renamed file.

## Cause

The copy was an ordinary file of its owner.

## Fix

It belongs to `(uid_t) -1` until it is complete. No quota limits that owner, whom no process can have, and `chown` checks none. Like a restore from the trash, it can leave the usage above the limit.

## Tests

The `K177` scenario.
