# Continuing a segment after a restart

## Problem

A restart finishes a drive's open zones, so every open segment with a column there was sealed with its tail. Two of 20 nodes are in three quarters of them,
and the cleaner then [fell behind](stranded-zones.md#the-cleaners-throughput). Pauses and slow drives under 15 s already cost no tail.

## Options

Only the last was built. Transfers are by arithmetic, in columns of the written length, for one failed column of 8+2.

| Option | Transfers | Assessment |
|---|---|---|
| Clean the segment | 18 | It also mixes a checkpoint with colder data |
| Rebuild the column on another node during the outage | 9 | It competes with the checkpoint that the fault delays. The absent zone may have valid blocks beyond the others' length, which a reader with the old layout would accept for a later stripe |
| Reopen the same zone after the restart | Only the missing rows | A drive forgets its epochs, a torn write can lie below the write pointer, and the detection of old drives relies on finished zones |
| Copy the column to a new zone of its drive, once that has returned | 2, and a decode of the missing rows | The old zone can be read, so both of its ends are checked |

A writer now sends the other cells of a stripe whose append has failed, so that the surviving columns end at the same block. Otherwise the rows in between would be no codewords (I2).

## Results

In the simulator, two nodes of a segment were killed or lost power at six times around a write, and returned after 3 s. The segment took further stripes each time.
The segment that was opened during the outage is filled first, because it has claimed the drives.

The effect on the main job is not measured. On a host with a load of 70, a development build had written 2% of `model-small` after 40 s, and that run was stopped.

## What failed

A segment that could not be resumed waited for its grants before it was sealed, and the drive's reconciliation waited 30 s for that. A commit could meanwhile refer to a stripe that the drive had lost
(`late_commit_is_refused_if_a_drive_has_lost_its_stripe`). Such a segment is now sealed at once.

One invalid block beyond the length was taken as proof that the old zone had no further ones. That was wrong ([K601](bugs/K601-resumed-segment-reuses-addresses.md)).

## Costs

A restarted drive stays unverified, and the cluster `degraded`, until its open segments are resumed or sealed, for at most 30 s. After a failed append, a segment takes no stripe for 0.5 s.
An outage of over 15 s still seals.

## Not built

One stripe in flight for each slow drive ([K232](bugs/K232-enospc-beside-slow-drives.md)) would end the timeouts, but not the stall. At 100 times the latency a drive writes two cells in about 1.7 s,
and a free segment at 86% takes six copies, so over two minutes.

Resets have class `Write`, so a burst already goes before them for its first 0.8 s of drive time. No further pacing was added.
