# K181: restored directory stays dead

## Found by

A model-run test of the admin commands.

## Symptom

A process has a directory open, or as its working directory, while `rm -r` on the same mount removes it. After `trash restore`, the process sees it empty and cannot create files in it. Its exclusive flock on the directory is also granted to another descriptor of the same mount.

## Fix

None. The bug is open.

## Tests

The `K181` scenario, an expected failure.
