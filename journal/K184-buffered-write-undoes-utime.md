# K184: a commit undid another mount's later `utime`

## Found by

A model-run test of the mount.

## Symptom

One mount had a buffered write, and another then set the modification time to the past or the future, as `touch -d` and `rsync` do. The commit replaced that time with the time of the write.

## Cause

The fix of K150 inferred the order from the times, and an explicit time can have any value.

## Fix

Each replica remembers when the times of 65,536 inodes were last set, on the leader's monotonic clock. A commit has the age of its last write. The leader compares the two and logs the result, by which the time only advances by 1 ns.
A commit also waits for another mount's change of the time that is being proposed.

## Cost

Up to 5 MiB for each replica of a shard.

## Why it stays open

A delay of the commit makes its write appear later, and another leader's clock is not comparable. In doubt the write sets the time, because a write that leaves an old time hides itself from `make` and `rsync`. So the old behavior remains after an outage or a change of leader.

The allowance for clock drift makes a write that was buffered for 2 s appear 4 ms later. A later review found that a `utime` within that time is undone on a healthy cluster, in 60 of 60 files against 2 of 60 without the allowance. No fix of that has been tried.

Until the commit, the writer's mount also reports the time of its write. The attributes do not tell a `utime` from a `chmod` of a file with an old time. No fix of these two cases has been tried.

## Tests

`K184_buffered_write_undoes_utime`. `K184_stat_hides_later_utime` and `K184_commit_undoes_immediate_utime` are expected to fail.
