# K16: two mounts both won one rename after a pause

## Found by

A documented limit, which a model-run test reproduced.

## Symptom

Both renames succeeded if one mount was paused for over 30 s between the kernel's two lookups.

## Cause

The record of the first lookup expired after 30 s.

## Fix

The records of [K65](K65-two-mounts-win-one-rename.md) end with their call, not after a time.

## Cost

None.

## Tests

`names/one_rename_succeeds_after_pause.py`.
