# K77: full metadata drives refused deletion

## Found by

Model-run tests of the metadata service and of the operator's tools.

## Symptom

With 17 or more replicas on a node, with six or more full shards, or after renames on a full shard, every command failed with `ENOSPC`, also after a restart.

## Cause

The fill ratio assumed an eighth of the drive for all logs, but each replica could keep 1/64, and as much again was dead. It ignored the growth since each snapshot,
and the zone that even an empty snapshot takes. Local renames were never refused. So commands stopped before names were refused, and then no snapshot was due or fitted.

## Fix

- The logs share 1/16 of the drive, and the ratio counts each log as growth of its snapshot, in whole zones.
- While space is scarce, snapshots come early and the log is compacted.
- A drive accepts only as many replicas as it has zones for, and `create` and `set-shards` check that.
- An exhausted shard refuses renames to longer names.
- Proposals in flight get 1/32 of a small drive instead of 1/16, and the log may pass its limit if no snapshot fits. A cluster that has stopped thereby accepts deletions again.

## Cost

A drive holds about 7% less metadata. Many replicas on a drive of a few GB write snapshots more often. A drive that already has more replicas than the limit delays their first snapshots, and can still fill up. Counting it as full at once stopped all writes of a working cluster after the upgrade.

## Why it stays open

A snapshot takes whole zones, and a replica purges its log only after a snapshot. So a drive with about as many replicas as zones cannot run them all, whatever the
thresholds are. A fix needs a stored format in which snapshots share a zone.

One was built and dropped: on such a drive, a small snapshot was stored in its replica's header in the log. With 24 replicas on 24 zones of 32 KiB, the expected failure then passed,
as did 20 rounds of snapshots of 1/32 of a zone. From 1/16 on, the log used the last free zone and the store stopped all replicas, which is worse than refusing commands.
Each reclaimed zone rewrites all headers in one batch, so such snapshots would need records and space accounting of their own.

A cluster of 2004859 with 64 shards on five metadata drives of 64 MiB was upgraded. Overwrites of extended attributes then failed with `ENOSPC` at 0.7 MB of metadata.
`status` named the full drives, and a deletion and a read on each shard still worked (one run).

No further design was built. `create` and `set-shards` refuse such a drive, so only upgraded clusters have one, and a larger metadata drive ends the condition. A new stored format would put every cluster's log at risk for them.

## Tests

`tests/regressions/run -m K77`, `logs_of_the_most_replicas_that_a_drive_accepts_never_fill_it` and `shards_are_added_to_live_cluster`.
`small_snapshots_of_replicas_above_the_limit_leave_space_for_commands` is the expected failure for the rest.
