# K636: an incremental restore kept a removed hard link

## Found by

An independent model-run test of the operator's tools.

## Symptom

After `mv work work.old; cp -a work.old work`, the restored copy shared its inode with the original.

## Cause

`import` skipped a file with equal bytes and attributes. It separated two names only if the archive had both, and an incremental archive omits unchanged names.

## Fix

With `--incremental`, an existing inode with further links is always replaced, as GNU tar does.

## Cost

A repeated incremental import copies such files again.

## Tests

`imports/incremental_import_keeps_stale_hard_link`.
