# A refused write-back reverts the mapping

## Found by

Model-run tests of the mount, and of LMDB and SQLite at a quota and on a full cluster.

## Symptom

An unlock or `close` succeeded, and the mapping showed its old bytes again. LMDB and SQLite keep their state in such mappings, and lost committed transactions.

## Cause

The mount failed the write-back and forgot its bytes. The kernel counts the page as clean whatever the result is, and the invalidation by which an unlock collected the stores then dropped it. The kernel gave the error to the first `close` of any descriptor, and to no unlock.

## Fix

The mount accepts every write-back. If the mount or the shard refuses it, its pages move to `RefusedStores`, outside the write buffer's budget. Reads and fills lay the changed bytes
over the committed ones, and every flush retries them and returns the error. They enter the record of dropped writes only with the inode's last handle.

An unlock that fails in this way keeps its lock. Otherwise another mount would work without the stores, which a later flush would still commit, and SQLite would go on as the holder of a lock that it no longer has.

## Cost

Refused pages above 64 MiB take space in the spill directory. Each flush of such a file on a full cluster waits at least 0.3 s. SQLite in WAL mode does not repeat a failed unlock, so its calls can fail, each after 10 s of retries, until that connection is closed.

## Tests

The `K38` scenarios, `page_cache::refused_stores_stay_visible_and_commit_later`, and the unit tests of `refused_stores.rs`.
