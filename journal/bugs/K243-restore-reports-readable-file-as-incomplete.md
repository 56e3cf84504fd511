# K243: a restore reports a readable file as incomplete

## Found by

A model-run review of recent fixes, on real processes.

## Symptom

On ten nodes, a deleted file has lost blocks, and a node that restores them returns during its drain. `trash restore` then restores the file, which reads correctly, but calls it incomplete and exits with 1.

## Cause

The draining column has no destination, so no rebuild ends its recorded loss. `ListDamagedTrash` returns that record, and the restore reported it without a read.

## Fix

After the restore, the command reads the recorded ranges of each such file as a mount would, and names the file only if a read fails. It does the same for the extents in a segment with over two erased columns, which may be readable too.

## Cost

Those reads. Each can wait for silent drives, for up to 30 s.

## Tests

The scenario `K243`.
