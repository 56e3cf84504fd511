# K172: open returns replaced write

## Found by

A model-run test of the mount.

## Symptom

A mount has a buffered write. Another mount then rewrites, fsyncs and closes the file. A later `open` on the first mount reads the buffered bytes instead of those of that `close`, although their commit discards them: the file then has the other mount's bytes, without any further write.

## Fix

None. The bug is open.

## Tests

The `K172` scenario, an expected failure.
