# K151: a restore silently omitted a directory that was removed twice

## Found by

A model-run test of the operator's tools.

## Symptom

A job recreated a directory during `rm -rf`. After a second `rm`, the restore returned only the nearly empty one, and exited with 0.

## Cause

Only the last removal of each name was considered.

## Fix

Each earlier directory with contents is named as left out.

## Cost

One request for each such directory.

## Tests

The regression scenario `K151`.
