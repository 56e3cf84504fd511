# K243: a restore reports a readable file as incomplete (open)

## Found by

A model-run review of recent fixes, on real processes.

## Symptom

On ten nodes, a deleted file has lost blocks, and a node that restores them returns during its drain. `trash restore` then restores the file, which reads correctly, but calls it incomplete and exits with 1.

## Cause

The draining column has no destination, so no rebuild ends its recorded loss. The restore probably reports that record without a read; this was not confirmed.

## Fix

None has been tried.

## Tests

The scenario `K243`, an expected failure.
