# K172: open returns replaced write

## Found by

A model-run test of the mount.

## Symptom

A mount has a buffered write. Another mount then rewrites, fsyncs and closes the file. A later `open` on the first mount reads the buffered bytes instead of those of that `close`, although their commit discards them: the file then has the other mount's bytes, without any further write.

## Cause

A read laid each buffered write over the committed bytes, also over a change that would replace the write at its commit.

## Fix

If the mount has seen another mount's change since a buffered write in the range, the read first waits for that write's commit, which orders the two.

## Cost

Such a read takes one commit longer.

## Tests

`coherence/open_returns_remote_rewrite_after_buffered_write`.
