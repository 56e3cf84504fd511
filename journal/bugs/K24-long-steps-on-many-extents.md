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

## Discarded extents below an overwrite

This was first rejected on paper, because the extent map and the segment index have one item for each file offset, and a second layer would be a new stored form. But only the first offset of the new extent must be free.

From rules `V8` on, an extent is dead if it *starts* in a discarded range. An overwrite of more than the command's budget of 4,096 extents discards its range like a hole, and takes its own first offset out of it. Later commands remove the dead ones. A search for the extent that covers an offset skips each discarded range in one step.

| An overwrite of a million extents | Shortest of 20 runs, development build |
|---|---|
| Rules `V7` | 95 ms |
| Rules `V8` | 4.2 ms |

The rest is the sum of their lengths for the file's totals, as in a truncation. The shortcut for a discard of a whole file does not apply, because the size does not yet include the commit's earlier extents.

Several commands for one overwrite were rejected: readers would see a part of a write, and a crash would leave it.

## Cost

The dead extents keep their memory and their segments' bytes until they are removed.

## Tests

`partial_truncation_takes_less_time_than_listing_its_extents` and `overwrite_of_many_extents_equals_their_single_removals_and_takes_less_time`. `overwrite_removes_no_more_extents_than_its_budget` was the expected failure, and now passes. `overwrite_of_a_whole_file_keeps_the_earlier_extents_of_its_commit` covers the shortcut.

The model tests of extents and of clones run both rules with small budgets, and the stored logs check the totals.
