# K273: a stall failed overlapping writes

## Found by

The fault test's `full-cluster`, in a model's run of all scenarios on 04a95b5.

## Symptom

An `fsync` waited 7.5 s for space while other mounts overwrote parts of its range. It returned `ESTALE`, and dropped the file's buffered writes. Stalled drives and a change of leader have the same effect, also on 5349e9c.

## Cause

The fix of K39 stops a writer that may have been replaced while it was cut off. It took every write older than 5 s for such a one, although its mount had only waited for drives or space.

## Fix

A session records the end of its last gap of 5 s between acknowledged keep-alives. A write after that is ordered among other mounts' writes like a prompt one, at any age. Truncations, holes and stores still fail it.

## Cost

Such a commit is repeated without a time limit. If its mount needs longer than the reservation of K270 for each repetition, it can wait as long as others keep overwriting its range.

## Why it stays open

A new leader knows no lower bound for the time at which an earlier one applied a change. The order is then in doubt, and the write still fails. Logging such a bound has not been tried.

## Tests

`K273_stalled_overlapping_writes_fail`, and `later_write_fails_a_writer_that_was_disconnected` in the simulator for the error that must stay. `K273_failover_fails_overlapping_write` is expected to fail.
