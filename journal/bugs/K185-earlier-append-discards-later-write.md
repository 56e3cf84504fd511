# K185: an earlier append discarded a later write

## Found by

A model-run test of the clients.

## Symptom

One mount appended a record, and a second mount then wrote to that range. The first appended again and closed the file. The second one's `fsync` succeeded, but the range kept the older record.

## Cause

The fix of K165 sent the time of each write only with explicit offsets. So all appends of a commit had the time of the last one, which seemed to follow the other mount's write.

## Fix

Appends have such times too, with offsets from the start of their update. The leader shifts them by the size that the commit returns, before it admits a conflicting commit.

## Tests

`coherence/later_write_replaces_earlier_append`.
