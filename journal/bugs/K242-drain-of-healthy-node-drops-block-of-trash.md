# K242: the drain of a healthy node dropped a block that the trash needed

## Found by

A model-run review of the drain for [K241](K241-undecodable-trash-blocks-drain.md), confirmed on real processes.

## Symptom

On ten nodes, a restored file had 8,160 unreadable bytes after the drain and removal of a node that had never failed. Only two blocks of the codeword were corrupt.
With three corrupt blocks, another deleted file in the codeword, readable until then, was damaged too.

## Cause

For the trash, the drain read only the zones that the loss lists. Any other column was left behind as if parity covered it, which it does not in a codeword with placeholders.

## Fix

The rule of K241 applies to every column of the trash.

## Cost

Such a drain waits for the next retry, at most 30 s. If the block is the only copy of a deleted file's bytes, it waits until the trash is restored, purged or expired.
Of more than 64 lost codewords in a segment, only a sample is read.

## Tests

`drain_of_another_node_waits_until_lost_blocks_of_trash_are_restored`, and the scenarios `K242`. The one with three corrupt blocks is a weak test: it also passed 10 of 10 runs without the fix.
