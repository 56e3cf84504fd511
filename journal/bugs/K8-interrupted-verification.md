# A second restart let a drive with old contents pass

## Found by

A model-run review of the journal.

## Symptom

Columns that an old drive lacked could stay undetected until scrub.

## Cause

A start reads all columns only if a recent one is damaged. That decision was in memory, and repair moves the damaged columns away, so the next start could find no evidence.

## Fix

The map keeps a random id of the first start that is not verified yet, and the verification waits for that record. A start that finds another id reads all columns.
A marker zone on the drive was rejected: it needs an empty zone and an open-zone slot, and a full drive has neither.

## Cost

`DriveInfo` has a new field with a default. A restart during any verification costs two reads for each column of the drive.

## Tests

`restart_during_verification_makes_the_next_read_all_columns`.
