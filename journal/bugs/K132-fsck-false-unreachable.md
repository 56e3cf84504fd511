# `fsck` reported a false inconsistency beside directory renames

## Found by

A model-run test of the operator's tools.

## Symptom

"is not reachable from the root", with exit status 1, while 100 directories moved between two parents.

## Cause

A pass misses a directory that moves between the listings of its parents. The change time of its subdirectory stays the same, so four such passes confirmed that suspect.

## Fix

The suspect carries the change time of the highest detached ancestor, which each move changes.

## Cost

None.

## Tests

`suspects_below_a_missed_directory_recur_only_if_it_has_not_moved`.
