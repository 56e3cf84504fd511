# K735: an export dropped the siblings of a name without an inode

## Found by

An independent model-run test of the operator's tools.

## Symptom

After an interrupted recovery, `export --since` succeeded with an empty directory, and its restore deleted the intact files there.

## Cause

`ESTALE` from a listing was taken for the removal of the directory. The lookup of one of its names returns the same error.

## Fix

The export fails unless the directory itself is gone.

## Tests

`exports/export_keeps_siblings_of_dangling_name`.
