# K176: recovery misses rename beside unlink

## Found by

A model-run test of the admin commands.

## Symptom

After the metadata copy, a file loses its second hard link and is renamed to another shard. Its restored link count equals the number of its names, so the recovery leaves the old and the new name as hard links without a notice. A write to the old name then destroys the renamed file.

## Cause

The only evidence of a lost rename was a link count below the number of names. A lost `unlink`, or a lost name on the restored shard, cancels that.

## Fix

Each shard records its last 131,072 transactions that took a name of a file from another shard, or raised its link count there. A file is also separated if such a record is later than the source of that shard. If the records do not reach back so far, every file with names on both sides is.

Two simpler signs were rejected by reasoning. A removal in the trash misses a rename into the restored shard, and may be purged. The change time of a directory would separate all its hard links after any unrelated change.

## Cost

Up to about 10 MB for each shard, outside its memory estimate, and two new snapshot records. The times come from the clocks of two leaders, so only the link count covers the changes within their offset of the source. A replica's time is its latest change time.

## Tests

The two `K176` scenarios, and the unit tests of `lost_changes.rs`.
