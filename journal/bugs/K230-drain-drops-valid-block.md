# K230: a drain ended although its drive could restore an undecodable codeword

## Found by

Model-run tests of the project's history and of the operator's commands, on real processes.

## Symptom

On ten nodes, `drain --wait` and `remove` succeeded, and 8,160 or 12,240 bytes then failed with `EIO` for good, although only two blocks of their codeword had ever failed.
The drained node had just returned from an outage, or had a corrupt block in another codeword of the segment.

## Cause

The fix of [K11](K11-lost-bytes-without-spare-node.md) let a drive drain if the segment's loss listed its zone. That list also has the zones that were only absent, and does not say in which codewords a zone failed.
With a spare node, a drain did not look at a replaced zone at all.

## Fix

Before it reports no dependency, the shard reads the lost blocks from each listed zone of the drive. One valid block, or a drive that does not answer, makes the drain wait.

The first fix skipped the trash, whose lost blocks were never read again either. A model-run test lost a deleted file's bytes that way. Both now cover the trash.

## Cost

Each check of such a drive reads up to 64 blocks per listed zone. Of more lost blocks, it reads an evenly spaced sample.

## Tests

`drain_waits_until_a_returned_node_has_restored_its_blocks`, and the scenarios `K230`.
