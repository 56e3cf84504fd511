# K339: a write during a write-back drops stores

## Found by

A model-run test of clients.

## Symptom

One mount fsyncs the first half of a page. Another stores to the second half, starts a write-back, and at once overwrites the first half with `pwrite`.
Its `fsync` fails with `ESTALE` and the stores are lost, in 64 of 100 rounds on c6e99a02.

## Tests

The `K339` scenario, which is expected to fail in some runs.
