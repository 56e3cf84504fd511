# K206: a refused log failed a committed transaction

## Found by

A model-run review of the fix of K203, which caused it.

## Symptom

A lowered quota refused a process's write to a log. Its SQLite `COMMIT` took effect, but returned an error.

## Cause

The unlock at the end of the transaction returned the log's error.

## Fix

Only the unlock of a `flock` returns another file's error. For `fcntl` locks, that case of K203 remains as a part of K140.

## Tests

The `K206` scenario.
