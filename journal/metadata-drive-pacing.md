# Background work on the metadata drives

## Problem

All groups of a node share one log. A snapshot wrote one chunk of 896 KiB between two commits, so each commit paid two seeks for as long as the snapshot took: 85 s at 16 million files.
A checkpoint has up to 17 serial commits. Since a commit needs four voters, two nodes that write snapshots are enough to delay it.

## Options

| Option | Assessment |
|---|---|
| Defer background work until the log is quiet, for a bounded time | Not built. Beside the main job's churn, a node commits about 125 times a second by arithmetic, so the log is never quiet and the allowance is always spent |
| Defer it while the map leader reports a burst | Not built. The report arrives after the first commits of the burst |
| **Turns of 4 MiB, each followed by a pause of three times its length** | The seeks are paid once for each turn, so both the commits and the snapshot gain |
| Reset the log's oldest zone in the background | Not built. It is one command for each zone of log, and the drive runs one command at a time anyway |

`snapshot_leaves_most_of_the_drive_time_to_commits` has one voter with HDD timing, in virtual time. One caller commits serially while a snapshot of 67 MB is written.

| | Slowest 17 serial commits | Snapshot | Commits meanwhile |
|---|---|---|---|
| One chunk between commits | 564 ms | 2.57 s | 79 |
| Turns and pauses | 123 ms | 2.03 s | 309 |

The reads of a snapshot that a leader sends take [the same turns](bugs/K501-checkpoint-beside-a-failing-leader.md), and so do zone resets. The resets' gain was not measured, nor was a shard of 16 million files.

A periodic digest runs on all voters at once, so it sleeps as long as it computes, and its period is random between half and all of a day. A digest after a restart is not paced, because the shard or a rolling restart waits for it.

## The time of a commit

A report inferred 7.2 ms for a commit whose flush takes 4 ms, from file operations that include lookups and FUSE requests. [Alone](raft-log.md#performance-of-a-group), one caller takes 4.8 ms, and 64 take 7.8 ms.
The difference is the running flush: callers that a flush has just released miss the next one, so they form two sets that alternate.

Delaying each flush until those callers return would merge the sets. Their cycle would be a flush, 0.8 ms, their own round trips and a timer's millisecond, instead of two flushes.
That gains about 15% with round trips of 0.1 ms, by arithmetic, and nothing from 1 ms on. It would delay every commit that is not part of such a loop, so it was not built.
