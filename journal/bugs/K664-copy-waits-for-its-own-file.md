# `tree copy` deadlocks at a byte quota

## Found by

Independent model-run tests of trees and of access control.

## Symptom

A copy of small files within one mount never ended at a quota, and other mounts' writes above that quota hung too.

## Cause

Before a refusal, the shard waits until each unnamed file is confirmed or closed. The mount confirmed only the kernel's handles, and the copy's file has none. Its write waited for that refusal.

## Fix

A copy marks the handles of its source and its destination as the mount's own, which count as open. The mount also repeats its check of a file that seems to be closing until it can answer, so
a file that reaches the kernel just after the check is confirmed too.

## Cost

None.

## Tests

`quotas/tree_copy_ends_at_quota` and `quotas/tree_copy_fails_at_byte_quota`.
