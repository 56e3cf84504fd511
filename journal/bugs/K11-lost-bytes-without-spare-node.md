# Without a spare node, lost bytes were undercounted and a drain never ended

## Found by

A model-run review of the project's history, and a model-run test of the operator's commands.

## Symptom

On ten nodes, with one dead and two corrupt blocks in one codeword, reads failed for 12,240 bytes and `status` counted 8,160. `drain --wait` did not end, and did not say why.

## Cause

Only a rebuild recorded lost blocks, and the dead node's column had no destination. The cleaner left its undecodable bytes in the segment without a record, and the drain waited for that segment.

## Fix

The cleaner records the blocks that it cannot decode, by the new command `RecordLostBlocks`. A drain treats a segment whose live bytes are all lost
[like the trash](K12-failure-destroys-trash.md). As with a spare node, the drained drive can restore those bytes until it is removed.

## Cost

One new variant in the shard's log.

## Tests

`drain_continues_past_undecodable_codeword_by_moving_or_by_cleaning` again asserts the count and the end of the drain on ten nodes, and also removes the node.
`cleaner_leaves_only_the_bytes_that_an_absent_drive_can_restore` asserts the count too. The scenario `K11`.

## Limit

The drain of a drive with a valid block of the codeword still waits for such a segment, and says so. When it did not, its removal lost a block that the codeword needed after a stopped node had returned.
