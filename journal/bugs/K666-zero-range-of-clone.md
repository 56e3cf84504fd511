# K666: `ZERO_RANGE` of a clone reserved space that did not exist

## Found by

Independent model-run tests of trees and of limits.

## Symptom

800 MiB were reserved with 283 MiB available, and writing them hung.

## Cause

A reservation took credit only for the present holes, but punching shared bytes frees nothing.

## Fix

It also takes credit for the bytes that another extent refers to.

## Cost

The request does not tell the modes apart, so a plain `fallocate` over shared bytes also fails unless they would fit. It does not reserve them. A clone that is made between the grant and the commit is not counted.

## Tests

`tests/regressions/run -m K666` and `accepted_and_reserved_bytes_commit_after_random_calls_at_a_limit`.
