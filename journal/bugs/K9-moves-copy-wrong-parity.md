# A move copied wrong parity

## Found by

A model-run review of the journal.

## Symptom

After a drain, parity that did not match its data was still wrong. Two failed data drives then made the file unreadable.

## Cause

A readable column was copied after a check of its CRC. Parity has no writer's hash, so wrong parity passes that.

## Fix

A move computes parity from data blocks that have passed their hashes.

## Cost

The move of a parity column reads eight columns instead of one, so a drain reads 2.4 times as much. The repair budget already charged eight.

## Tests

`wrong_parity_is_repaired_by_a_move_of_its_column`.
