# Corruption that a read found waited for scrub

## Found by

A model-run test of the data path.

## Symptom

After reads of a column with 16 flipped bits, the cluster stayed `healthy` and repaired nothing.

## Cause

The reader decoded around the block and told nobody. Only nodes may mark a column as damaged.

## Fix

A reader that gets an invalid block, or cannot decode from k columns, sends the block range to a node. That node scrubs the range in all columns, so a mount with faulty memory marks nothing.
Scrub also passes an invalid zone header to reconciliation, which had taken it for unread.

## Cost

One request for each corrupt column and reader in 5 s, and one more read of the range.

## Tests

`corruption_that_a_read_finds_is_repaired_without_a_scrub`.
