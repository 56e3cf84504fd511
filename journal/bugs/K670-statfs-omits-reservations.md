# K670: `statfs` omitted reserved bytes

## Found by

Independent model-run tests of trees and of limits.

## Symptom

With 90% reserved, `df` showed 100% available.

## Cause

The reserved bytes are summed over the shards' reports, which a mount does not get.

## Fix

The summary for a mount counts them as live bytes. That needs no new field, and also corrects mounts of the previous release.

## Cost

None.

## Tests

`tests/regressions/run -m K670` and `accepted_and_reserved_bytes_commit_after_random_calls_at_a_limit`.
