# K141: a dropped extension broke a mapping

## Found by

A model-run review of the mount's fixes.

## Symptom

A process extended a file with `pwrite` and mapped it. It got `SIGBUS` before any call had failed.

## Cause

A quota refused the commit, and the mount dropped the write. The next `stat` returned the committed size, so the kernel truncated the mapped pages.

## Fix

The mount keeps refused writes, and the size includes them; see K139.

## Failed attempts

At first, the end of any lock dropped them, also that of a reader's shared lock.

## Tests

`quotas/accepted_extension_stays_mapped` and `quotas/lock_of_reader_keeps_accepted_writes`.
