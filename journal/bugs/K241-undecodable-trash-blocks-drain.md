# K241: a drain waited for trash that no zone could restore

## Found by

A model-run review of recent fixes, on real processes. The fix of [K230](K230-drain-drops-valid-block.md) caused it; no release had it.

## Symptom

On ten nodes, a codeword got three corrupt blocks while a fourth node was down, and its file was deleted. The drain of that node then waited until the trash was purged.

## Cause

Any valid block of a kept zone made the drain wait, even if the codeword stayed undecodable with it.

A decodable codeword could block it too. The retry marks the first lost column as damaged, and ran only while no column was. A draining column without a destination is never rebuilt, so neither were the later ones.

## Fix

For a column of the trash, the shard reads the whole codeword. The drain waits if at most two columns are known to be erased, or if the block holds a deleted file without bytes in those columns.
The retry skips damaged columns, and also runs for trash that cannot be repaired.

## Cost

If three blocks of a deleted file's codeword fail, a node is drained and removed, and only one of the three becomes readable again, the codeword stays undecodable.
With more than 64 lost codewords in a segment, the drain of a kept zone still waits, because a sample could miss a decodable one.

## Tests

`drain_does_not_wait_for_trash_that_no_zone_can_restore`, `draining_column_does_not_delay_lost_blocks_of_later_columns`, and the scenarios `K241`.
