# K191: a lock was released before its holder's journal was committed

## Found by

A model-run test of the clients.

## Symptom

After `kill -9` of a SQLite writer with `synchronous=OFF`, a reader on another mount left half a transaction in the database, on a healthy cluster.

## Cause

An exit closes descriptors in ascending order. The close of the database committed its pages and released the lock, while the journal was still buffered. An unlock committed only the locked file.

## Fix

An unlock or downgrade by the owner of an exclusive lock first waits for the commits of every file whose buffered writes [depend on that lock](K147-former-lock-holder-appends.md).

## Cost

Such an unlock takes up to one more commit, and waits while the shard of one of those files has no leader.

## Tests

The `K191` scenario.
