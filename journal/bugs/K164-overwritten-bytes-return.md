# K164: a file had bytes that its writer had overwritten

## Found by

A model-run check of recorded histories.

## Symptom

A mount wrote a range twice and synced, while another truncated the file. In 35 of 276 rounds the file then had the first write. The fix of K39 had caused this.

## Cause

The leader checked a commit against the applied changes only. The first write passed beside the proposed truncation, and the second was then removed by it.

## Fix

The leader registers the ranges of each proposal. An update and another mount's overlapping change are checked and proposed one after the other. A mount also orders all its buffered chunks by one reply, because two replies can date a change differently.

## Cost

Overlapping changes of different mounts no longer share a log write. Disjoint writes still do, and so do appends.

## Tests

`coherence/overwritten_bytes_stay_replaced_after_truncation`.
