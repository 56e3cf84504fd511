# K153: a restore revived the journal of a long transaction

## Found by

A model-run test of the operator's tools.

## Symptom

SQLite rolled back a commit of 70 s after its directory was restored.

## Cause

A journal was held back only if it was itself written in its last 60 s, but appended pages are not journaled.

## Fix

A write to the file whose name it extends counts too.

## Cost

More removals count as ambiguous.

## Tests

The regression scenario `K153`.
