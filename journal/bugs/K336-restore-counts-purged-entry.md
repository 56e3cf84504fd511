# K336: `trash restore` said that purged entries stay in the trash

## Found by

A model-run test of the operator's tools. c6e99a02 has it.

## Symptom

The restore of a directory advised `--since` for an earlier deletion, although that had been purged.

## Cause

The count of earlier entries included the marker that a purge leaves in a directory.

## Fix

The count omits it.

## Cost

None.

## Tests

`trash/restore_ignores_purged_entry`, which fails without the fix.
