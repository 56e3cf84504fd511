# K202: an overwrite committed without its appended journal

## Found by

A model-run test of the clients.

## Symptom

A quota refused the append to a journal. The overwrite that followed it under the same lock succeeded.

## Cause

A refused append is dropped at once, and the overwrite looked only for refused writes that were still buffered.

## Fix

That of [K198](K198-refused-log-blocks-rollback.md), which covers appends. The wait for a locked journal also fails if its writes are dropped meanwhile.

## Tests

The `K202` scenario.
