# K24: long steps on files with millions of extents

## Found by

A model's review of the journal.

## Symptom

A partial truncation, a hole or an overwrite stops its shard for a time that is proportional to the extents in its range.

## Cause

The first two decoded every extent for the file's exact totals, and searched the discarded ranges for each. An overwrite removes all extents that it covers.

## Fix

Truncations and holes sum the packed lengths page by page. For a million extents that takes 4.3 ms, against 62 ms for listing them
(shortest of 20 runs of a development build, on a loaded machine).

From rules version `V4` on, an overwrite drops whole pages of the extent map and the segment index, and changes each segment's live bytes once. For 25,000 extents that takes 2.2 ms,
against 55 ms, measured in the same way. The time is still proportional to the extents: about 0.09 s for a million, by extrapolation.

The conversion of staged files was not changed, because the overload did not recur. Its report in [metadata-scale.md](../metadata-scale.md) precedes the limit of 1,024 moves in flight (7e2ebfb).
After a fill of 300,000 files on one shard, the cleaner converted the last 180,000 beside 500 creates a second. The slowest create took 90 ms
(one run of `bench metadata` with a development build, without drive timing). [metadata-scale.md](../metadata-scale.md#one-shards-size) has the latencies during a conversion of 16 million files.

## Failed attempts

Two designs for the overwrite were rejected on paper. Discarded extents cannot stay below the new one, because the extent map and the segment index have
one item per file offset. Several commands would show readers a part of a write, and a crash would leave it.

## Why it stays open

A bounded overwrite needs a second layer in the extent map and in the segment index, which every read, the cleaner and snapshots would have to merge. That is a new stored format and a new rules version.
An extent is at most one stripe of 64 MiB, so one that covers a million others needs their mean to be 64 bytes. With extents of 4 KiB it covers 16,384, which takes about 1.5 ms by the figure above, for each stripe of a commit.
No data or answer is affected.

## Cost

None.

## Tests

`partial_truncation_takes_less_time_than_listing_its_extents` and `overwrite_of_many_extents_equals_their_single_removals_and_takes_less_time`. The model test of extents and the stored logs check the totals.
