# K325: scrub did not compare the parity of a segment with an absent column

## Found by

A model-run sweep of simulator seeds: seed 10400850 of c6e99a02.

## Symptom

The audit failed with "not repaired after 200s". A 5+2 segment in the trash had a flipped bit with a valid CRC in P. Its Q was on a lost drive
of a draining node, and no other node could take that column. Repeated scrubs reported nothing, although that codeword had no valid parity left.

## Cause

Scrub compared digests only if all columns had returned one. So wrong parity went unnoticed for as long as any column was absent, in live segments too.

## Fix

The comparison tolerates one absent column. Without one parity column, the other is compared with the data. Without a data column, its digest
is computed from P and checked against Q; after a mismatch, scrub decodes the blocks and reports the parity column that differs from the result.
Without two columns, the digests have no redundancy and are not compared.

## Cost

After a mismatch without a data column, the affected 8 MiB of each other column are read up to twice more, and those of P and Q three times.

## Tests

`wrong_parity_is_repaired_while_the_other_parity_column_is_absent` and `wrong_parity_is_repaired_while_a_data_column_is_absent` fail without the fix.
With the fix applied to c6e99a02, the seed reports that column as wrong parity and passes.
