# K152: a restore silently omitted the removed directory that it was given

## Found by

A model-run test of the operator's tools.

## Symptom

A job had recreated the directory and removed something in it. The restore returned only that, and exited with 0.

## Cause

The hint at `--as` appeared only if nothing was restored.

## Fix

The command looks for a removed directory of that path in the trash of each ancestor.

## Cost

None.

## Tests

The regression scenario `K152`.
