# K155: a forced revocation accepted a mistyped serial

## Found by

A model-run test of the operator's tools.

## Symptom

The command printed "Revoked", and the holder kept its access.

## Cause

A stopped node makes `--force` necessary, which also skipped the checksum.

## Fix

Only `--no-checksum` skips it.

## Cost

Scripts that revoke serials without a checksum need that option.

## Tests

The regression scenario `K155`.
