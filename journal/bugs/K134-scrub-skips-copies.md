# K134: scrub passed corrupt metadata copies

## Found by
A model-run test of the operator's procedures, which flipped one bit in each copy.

## Symptom
Scrub found no damage, and a recovery then found no readable copy.

## Cause
Scrub verifies only zones that a segment refers to.

## Fix
`shinglefs scrub` also has each node read its copies whole, and replace them if one is damaged. The periodic scrub needs no such step, because copies are replaced every hour.

## Cost
None.

## Tests
The regression scenario `K134`.
