# K282: an overlap of one byte dropped a refused write

## Found by

A model-run review of the fix of K207, which caused it.

## Symptom

A quota refused a write of 64 KiB for 6 s. Another mount then wrote one of its bytes, and all were dropped with `ESTALE`.

## Cause

Each refused write became late after 5 s, because it can outlast its lock. This one had no lock.

## Fix

Only a write that is refused under a lock does so.

## Tests

`quotas/accepted_write_survives_remote_overlap`.
