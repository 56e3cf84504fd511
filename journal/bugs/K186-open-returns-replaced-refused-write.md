# K186: an open returned a refused write that another mount had replaced

## Found by

A model-run review of the write path.

## Symptom

A quota has refused a mount's buffered write. Another mount then overwrites or rewrites the file, and closes it. A later `open` on the first mount reads the refused bytes.

## Cause

The fix of [K172](K172-open-returns-replaced-write.md) orders a buffered write by waiting for its commit. A refused write has no commit in progress, so the read used it without that order.

## Fix

Such a read fetches the file's changes, and orders the refused writes as their commit would. Reads omit the replaced bytes, and the size omits the truncated ones.

## Cost

Such a read takes one more request. A conflict that the next retry would find now drops the refused writes at that read.

## Tests

`quotas/open_returns_remote_change_after_lowering`.
