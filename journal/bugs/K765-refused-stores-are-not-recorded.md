# K765: `rename` publishes a file whose refused stores ended with its worker

## Found by

A model reading the code during the fix of K718.

## Symptom

A quota refused a store, the worker was killed, and `rename` published the file without it.

## Cause

The takeover record of a file was recomputed only after a commit, or after stores had left the buffer. A write-back that was refused before it entered the buffer caused neither.

## Fix

Each refused part extends the record.

## Tests

`mappings/rename_fails_after_refused_stores_are_lost`.
