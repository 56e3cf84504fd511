# K726: a repeated `tree copy` kept names linked that the source had separated

## Found by

An independent model-run test of the fixes of `tree copy`.

## Symptom

Two names kept one inode, so one of them got the other's mode and owner. The command exited with 0.

## Cause

An existing file counted as equal if its size and time matched, and its link count was not higher.

## Fix

An existing inode with several links stands for only one inode of the source, and is replaced under the names of others.

## Tests

`trees/repeated_copy_separates_former_links`.
