# K887: the loss of many locks dropped another process's stores

## Found by

An independent model-run review of the fix of [K712](K712-received-descriptor-escapes-fence.md).

## Symptom

One process lost 150 locks. Of an unrelated process's 150 `msync` calls, 45 then failed with `EIO`, and the worker had up to 5,621 threads.

## Cause

Each write-back scanned `/proc` once for each lost lock. The scans delayed each other past their timeout of 2 s, which counts as a match for every file.

## Fix

One scan at a time runs for each set of processes. It serves all locks of that set, and all write-backs that arrived before its start.

## Cost

A write-back can wait for an earlier scan and then for its own. A single scan that exceeds 2 s still matches every file, because a holder's store must not commit.

## Tests

`locks/many_lost_locks_spare_unrelated_mappings`.
