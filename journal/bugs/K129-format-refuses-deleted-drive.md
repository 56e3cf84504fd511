# K129: `format` refused a deleted drive

## Found by
A model-run test of the operator's procedures, which followed the page on drives in a local cluster.

## Symptom
"DRIVE is not a drive of node 4".

## Cause
A missing path kept its `..` components and symbolic links.

## Fix
The longest existing prefix is resolved.

## Cost
None.

## Tests
The regression scenario `K129`.
