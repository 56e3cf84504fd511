# K668: a drain ignored reserved space

## Found by

An independent model-run test of the operator's tools.

## Symptom

With 314 MiB reserved and 35 MiB available, `drain` proceeded, and writes into the reserved range then hung.

## Cause

The check of a drain, its preview and the warning about a node's rebuild compared only the live bytes.

## Fix

All three use `get_used_bytes`, as credit does.

## Cost

None.

## Tests

`tests/regressions/run -m K668`.
