# K723: a shard that had not reported counted as empty

## Found by

An independent model-run test of the core.

## Symptom

After a power cut, one shard started 3 s late. Meanwhile a file on another shard reserved the same 60% as one of its files, whose writes then hung.

## Cause

The map's leader substitutes an empty report for a shard of which no node remembers one.

## Fix

While such a report exists, a reservation above one segment waits, and spare credit is at most one segment.

## Cost

If that shard stays down for 60 s, such a `fallocate` fails with `ENOSPC`.

## Writes

That left writes, which still took the late shard's reserved space. Stopping all writers was rejected, because one shard's outage would stop the cluster.

The map's group now records each shard's reserved bytes, and the substitute report has them. While one exists, credit is granted only for the writable segments beyond all reservations. Live bytes need no record, because their zones are not writable; `statfs` shows them as free until the shard reports.

A record is a change of the map, so it follows only a rise by 1% of the capacity divided by the shard count, or a fall to half. It trails the `fallocate` by a report, so a power cut in that second loses it. It needs `upgrade finalize`.

## Tests

`tests/regressions/run -m K723` and `reservation_of_a_late_shard_keeps_its_space`.
