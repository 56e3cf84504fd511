# K738: an incremental import failed on a directory's large attributes

## Found by

An independent model-run test of the operator's tools.

## Symptom

One attribute had shrunk and another had grown, and the import failed with the size limit.

## Cause

The new values were set one by one over the old ones, and together those exceeded 64 KiB.

## Fix

Attributes with another value are removed first, with those that the archive lacks.

## Tests

`imports/incremental_import_replaces_large_xattrs`.
