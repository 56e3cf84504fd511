# K184: a commit undid another mount's later `utime`

## Found by

A model-run test of the mount.

## Symptom

One mount had a buffered write, and another then set the modification time to the past or the future, as `touch -d` and `rsync` do. The commit replaced that time with the time of the write.

## Cause

The fix of K150 inferred the order from the times, and an explicit time can have any value.

## Fix

Each replica remembers when the times of 65,536 inodes were last set, on the leader's monotonic clock. A commit has the age of its last write. The leader compares the two and logs the result, by which the time only advances by 1 ns.
From the rules `V6` on, snapshots store that record, which a restart used to lose. It has one row for each existing inode.
A commit also waits for another mount's change of the time that is being proposed.

A delay of the commit and the allowance for clock drift make a write appear later, by 4 ms after 2 s in the buffer. A later review found that this undid an immediate `utime` in 60 of 60 files. No measurement removes that error. So if another mount has the file open, the leader waits 50 ms before it proposes an explicit time.
The current time is exempt, because it would lower that of a write during the wait. The leader first took any time within 1 s of its clock for that one. A model-run test showed that a commit then undid a time of 0.5 s ago in 24 of 30 files, so the mount now marks `UTIME_NOW` in its request.

The arrival time of a commit says nothing about an earlier leader's clock. So a commit also has an upper bound of its time on the clocks of the last four leaders, from the replies to keep-alives.

Attributes do not tell a `utime` from a `chmod` of a file with an old time. So if they have changed while a write is buffered, a `stat` asks the leader for the same comparison.

## Cost

Up to 5 MiB for each replica of a shard, and 2.5 MiB of its snapshot, by calculation. A `utime` of a file that another mount has open takes 50 ms longer. A `stat` of a file with buffered writes takes one more request after each change on its shard.

## Why it stays open

In doubt the write sets the time, because a write that leaves an old time hides itself from `make` and `rsync`. Doubt remains if the shard has forgotten the `utime`, after those of 65,536 other inodes. Storing the record has removed only the case of a restart.

It also remains if the error exceeds the gap between the calls plus 50 ms. That error is about 0.3% of the write's time in the buffer, so this needs an outage of over 15 s. A new leader does not wait for a handle that it does not know yet.

## Tests

`times/buffered_write_keeps_later_utime`, `times/stat_shows_later_utime`, `times/commit_keeps_immediate_utime`, `times/commit_keeps_recent_utime`, `times/commit_keeps_utime_after_restart` and `times/commit_keeps_utime_after_snapshot`. `times/late_commit_keeps_immediate_utime` is expected to fail.

## Settled by range leases

The mechanism above is gone; see [range-leases.md](../range-leases.md). An explicit time recalls all leases first. A holder that has expired learns of it from its own record.
