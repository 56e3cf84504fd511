# K24: long steps on files with millions of extents

## Found by

A model's review of the journal.

## Symptom

A partial truncation, a hole or an overwrite stops its shard for a time that is proportional to the extents in its range.

## Cause

The first two decoded every extent for the file's exact totals, and searched the discarded ranges for each. An overwrite removes all extents that it covers.

## Fix

Only for truncations and holes: they sum the packed lengths page by page. For a million extents that takes 4.3 ms, against 62 ms for listing them
(shortest of 20 runs of a development build, on a loaded machine).

An overwrite still takes 1.3 µs for each extent that it covers, measured in the same way on 100,000. The conversion of staged files was not examined.

## Failed attempts

Two designs for the overwrite were rejected on paper. Discarded extents cannot stay below the new one, because the extent map and the segment index have
one item per file offset. Several commands would show readers a part of a write, and a crash would leave it.

## Cost

None.

## Tests

`partial_truncation_takes_less_time_than_listing_its_extents`. The model test of extents and the stored logs check the totals.
