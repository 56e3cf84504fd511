# K135: an evicted mount overwrote the next lock holder's data

## Found by

A model-run test of the operator's tools.

## Symptom

A paused mount was evicted and then resumed. Its write replaced the synced byte of the mount that held the lock by then.

## Cause

Each shard ended the session on its own timer, and commits did not check for an eviction.

## Fix

A leader refuses an evicted mount's changes as soon as its map has the eviction, and ends the session only a whole second later. A leader whose map lags for longer still refuses a write that was buffered before the other mount's change, as for any late write.

## Cost

An eviction takes one more second.

## Tests

The regression scenario of K135.
