# K667: `trash restore` took reserved space

## Found by

Independent model-run tests of trees and of limits.

## Symptom

After a deletion of 55% of the capacity, a reservation of 60% and a restore, writes into the reserved range never committed.

## Cause

The trash counts as free space, and a restore made it live without a check.

## Fix

The file's shard holds the bytes that become live as outstanding credit until the commit, by the rules of a reservation. It recalls unused credit for up to 4 s, and then fails with `ENOSPC` if they do not fit.

While no byte is reserved or granted anywhere, a restore always succeeds. A full cluster can be above its limit, because the reserve varies, and a plain check would then refuse to undo a deletion.

## Cost

Near the limit, a restore can wait for recalls, or fail beside any reservation. Quotas still do not limit it.

## Tests

`tests/regressions/run -m K667` and `accepted_and_reserved_bytes_commit_after_random_calls_at_a_limit`.
