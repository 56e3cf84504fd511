# K335: an append into a page with stores replaced another mount's record

## Found by

A model-run test of the mount. c6e99a02 has it.

## Symptom

Two mounts stored to a mapped header, appended through `O_RDWR` descriptors and called `fsync`, in turns. Every call succeeded, but 12 of 20 files lost a record.

## Cause

The kernel copies a cached append to its own size, where the file can have another mount's bytes. The copy became part of the page's base, which had the current version. So the write-back of the stores committed the whole page without a merge.

## Fix

Write-backs of the pages of a cached append are merged until their next fill. A merge commits only the bytes that differ from the base.

## Cost

One merge for such a page, if it has stores.

## Tests

`appends/cached_append_keeps_remote_record`, which fails without the fix.
