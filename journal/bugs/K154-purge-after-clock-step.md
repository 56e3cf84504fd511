# K154: a purge after a clock step switched the trash off

## Found by

A model's review of an earlier fix, with a test on real processes.

## Symptom

A file was deleted while the clock was 25 h ahead. After `trash purge`, no later deletion could be restored.

## Cause

The leader kept the newest item's time as its horizon for the whole term.

## Fix

That horizon ends with the purge. Only the purge's wall time remains, unless the clock steps back. Without it, a file that was unlinked just before stayed in the trash.

## Cost

None.

## Tests

The regression scenario `K154`.
