# K213: import cannot replace an unreadable file

## Found by

A model-run test of the admin commands.

## Symptom

A repeated `import` of an archive failed on each file whose stored bytes gave `EIO`, so it could not restore them.

## Cause

An error in reading the existing file ended the comparison, and with it the entry.

## Fix

A chunk that cannot be read counts as different.

## Tests

The `K213` scenario.
