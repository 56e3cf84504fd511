# K177: quota blocks recovery copy

## Found by

A model-run test of the admin commands.

## Symptom

A quota refuses the copy by which a recovery separates the two names of a renamed file, although the file is readable and the cluster is empty. They stay hard links, so a write to the old name destroys the renamed file.

## Fix

None. The bug is open.

## Tests

The `K177` scenario, an expected failure.
