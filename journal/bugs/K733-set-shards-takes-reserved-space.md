# K733: `set-shards` took reserved space

## Found by

An independent model-run test of the operator's tools.

## Symptom

With 342 MiB reserved, `set-shards 20` raised the reserve from 24 to 65 MiB, and writes into the range hung.

## Cause

Each new shard has three metadata copies of at least a zone, and the command checked only the metadata drives.

## Fix

While any bytes are reserved, it is refused unless those zones fit into the available bytes.

## Cost

The partly written segments of the new shards are not counted.

## Tests

`tests/regressions/run -m K733`.
