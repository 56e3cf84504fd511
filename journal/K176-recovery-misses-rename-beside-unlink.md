# K176: recovery misses rename beside unlink

## Found by

A model-run test of the admin commands.

## Symptom

After the metadata copy, a file loses its second hard link and is renamed to another shard. Its restored link count equals the number of its names, so the recovery leaves the old and the new name as hard links without a notice. A write to the old name then destroys the renamed file.

## Fix

None. The bug is open.

## Tests

The `K176` scenario, an expected failure.
