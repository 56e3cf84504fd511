# K133: the table of dropped stores overflowed

## Found by

A model-run test of the operator's tools.

## Symptom

After 65,536 files with refused stores, all deleted, a rename published the next such file with zeros.

## Cause

The table kept deleted files, and recorded nothing once it was full.

## Fix

The records have no limit. A task asks the shard about 64 of them each second, and ends those of deleted or rewritten files.

## Cost

Memory in proportion to the incomplete files that exist.

## Tests

`incomplete_files_have_no_limit` and `record_of_deleted_file_ends` in the simulator.
