# K361: a write-back inside an append group blocked a file's commits

## Found by

A model-run review of the fix of K174. 5349e9c and c6e99a02 have it.

## Symptom

A caller in another pid namespace stored to a mapped header, appended up to the end of that page, and called `fsync`, which never returned.

## Cause

The page's write-back entered the append's group. A group commits whole, but mapped pages share no commit with appends.

## Fix

A commit may end beside mapped pages, also inside a group.

## Cost

Another mount's append could split such a record, until the [`Record` lease](K4-append-is-split.md) replaced the groups.

## Tests

`appends/write_back_inside_record_ends`, which fails without the fix.
