# K175: recovery splits older hard links

## Found by

A model-run test of the admin commands.

## Symptom

A file has two hard links in the metadata copy, and gets a third one on another shard after it. The recovery replaces each of the two older names by a copy of its own, although no change of them was lost. A write through one of them is then not visible through the other.

## Cause

The repair gave each surplus name a copy of its own. It also took every shard that had ever been restored for an outdated one.

## Fix

The names on one restored shard existed together, and so do those on all intact shards. Each such set stays one file. A restored shard keeps the time of its source until the repair ends, which tells it from the intact ones, also in a repeated command or a later recovery.

## Tests

The `K175` scenario, and `recovery/separates_only_lost_changes`, which recovers twice.
