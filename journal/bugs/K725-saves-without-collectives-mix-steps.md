# K725: two failed saves without collectives load as a mix of steps

## Found by

An independent model-run test of the fix of [K630](K630-failed-overwrite-mixes-steps.md).

## Symptom

With `use_collectives=False`, rank 1 failed in one save. The next save to that directory was refused on rank 0 and succeeded on rank 1. The directory then loaded with both steps.

## Cause

Each rank publishes its own metadata, and refuses only to replace that. `FileSystemWriter` has the same weakness.

## Fix

It is open. A rank cannot tell an earlier save's metadata from that of a faster peer. The writer is not given the process group, so a collective of its own could hang. Not tried: a reader that compares ids of saves, which the standard reader would not do.

## Tests

`names/refused_save_keeps_one_step`, which is marked and needs PyTorch.
