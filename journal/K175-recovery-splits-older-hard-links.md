# K175: recovery splits older hard links

## Found by

A model-run test of the admin commands.

## Symptom

A file has two hard links in the metadata copy, and gets a third one on another shard after it. The recovery replaces each of the two older names by a copy of its own, although no change of them was lost. A write through one of them is then not visible through the other.

## Fix

None. The bug is open.

## Tests

The `K175` scenario, an expected failure.
