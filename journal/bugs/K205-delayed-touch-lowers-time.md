# K205: a delayed `touch` lowered the modification time

## Found by

A model-run review of a fix of K184, which caused it.

## Symptom

One mount ran `touch`, and another synced a write 10 ms later. `st_mtime` then moved backwards.

## Cause

The leader delayed each explicit time by 50 ms, also the current time.

## Fix

A time within 1 s of the leader's clock is not delayed, because its value shows the order. The `touch` of a mount whose clock differs by more still is.

## Tests

The `K205` scenario.
