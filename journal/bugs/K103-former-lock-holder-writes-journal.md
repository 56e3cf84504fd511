# K103: a former lock holder wrote SQLite's journal

## Found by

A model-run test of applications with network partitions.

## Symptom

After a partition of over 30 s inside a transaction, the next reader rolled back all 200 transactions that another mount had committed.

## Cause

A lost lock fenced only its own file. The former holder still created and synced a valid journal with the old pages.

## Fix

The mount records which processes hold exclusive locks. While the session of such a lock is in doubt, no change by them or their descendants is polled, so none is sent again under a later session. After its end they fail with `EIO` until the descriptor is closed. Writes that were buffered earlier are late writes.

## Failed attempts

Rejected in design: fencing the whole mount would let one daemon with a lock file stop every job on its host.

## Cost

Two reads of `/proc` for each exclusive lock. After an outage of over 30 s, a holder can change no file until it closes the locked one.

## Tests

The regression scenario of K103.
