# K189: an earlier write replaced the overwrite of an append

## Found by

A model-run review of the fix of [K185](K185-earlier-append-discards-later-write.md), which caused it.

## Symptom

One mount appended a record, and a second mount wrote to that range. The first then overwrote it and called `fsync`. The second one's earlier write replaced those bytes at its `close`.

## Cause

The append and the overwrite are two commits with one change time, which is the leader's key for the times of their writes. The leader stored no times that all equal the key. So the range kept the time of the append.

## Fix

The leader also stores such times if their key already has others.

## Tests

`coherence/overwritten_append_replaces_earlier_write`.
