# K273: a stall failed overlapping writes

## Found by

The fault test's `full-cluster`, in a model's run of all scenarios on 04a95b5.

## Symptom

An `fsync` waited 7.5 s for space while other mounts overwrote parts of its range. It returned `ESTALE`, and dropped the file's buffered writes. Stalled drives and a change of leader have the same effect, also on 5349e9c.

## Cause

The fix of K39 stops a writer that may have been replaced while it was cut off. It took every write older than 5 s for such a one, although its mount had only waited for drives or space.

## Fix

A session records the end of its last gap of 5 s between acknowledged keep-alives. A write after that is ordered among other mounts' writes like a prompt one, at any age. Truncations, holes and stores still fail it.

A new leader knew no lower bound for the time of an earlier one's commit, so any write that might precede it failed. Each update now logs a lower bound of its first write on the leader's clock, which is never after the commit's arrival.
A mount converts that by its keep-alives of that term, and its writes before the bound lose only the overlap. The wall clocks of the two mounts are not compared, because the new leader may not know their difference yet.

## Cost

About 10 bytes for each logged update, in protocol version 8.

A stalled commit is repeated without a time limit. If its mount needs longer than the reservation of K270 for each repetition, it can wait as long as others keep overwriting its range.

## Why it stays open

The logged bound does not order a write between the other mount's first write and its commit, so after a change of leader that one still fails. That takes the time of each write, which only the old leader had. On an overloaded host, the fault test's `leader-kills` had one such `ESTALE` in 16,355 operations.
A write also fails after a gap of 5 s between keep-alives, which a slow change of leader can cause. K39 needs that error.

## Tests

`coherence/overlapping_writes_survive_stalled_drives` and `coherence/overlapping_write_survives_failover`. In the simulator, `change_of_leader_keeps_the_order_of_overlapping_writes`, and `later_write_fails_a_writer_that_was_disconnected` for the error that must stay. `coherence/interleaved_writes_survive_failover` is expected to fail.

## Settled by range leases

The mechanism above is gone; see [range-leases.md](../range-leases.md). Overlapping writes are never buffered at once, and leases survive a change of leader.
