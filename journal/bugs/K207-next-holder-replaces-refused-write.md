# K207: the next holder of a lock silently replaced a refused write

## Found by

A model-run review of the fix of [K273](K273-stalled-overlapping-writes-fail.md), which caused it.

## Symptom

A lowered quota refused a lock holder's record, and it closed the lock file. The next holder wrote at the same offset 6 s later. That replaced a part of the first record, and no call failed.

## Cause

That fix orders a write of a connected mount at any age, because its writer cannot have been replaced. But an unlock does not wait for a refused write.

## Fix

A write that has been refused under a lock is late after 5 s, so its writer gets `ESTALE`. An earlier conflict is part of K140.

## Tests

`quotas/next_lock_holder_keeps_accepted_write`.
