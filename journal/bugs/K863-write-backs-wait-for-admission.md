# K863: a throttled root delayed the `msync` of other users

## Found by

An independent model-run review of the admission of sustained writers ([K510](K510-unpaced-writer-takes-all-segments.md)). No release had it.

## Symptom

While root wrote without pauses at 82%, another user's `msync` of 8 bytes took 1.5 to 1.9 s in the median, instead of 0.1 s.

## Cause

Write-backs waited for admission like writes. The kernel names root as the user of each, so they queued behind root's throttled writes.

## Fix

A write-back needs no admission. Its bytes were accepted with the store, and the throttle must delay no flush.

## Cost

A user who writes only through mappings is not throttled, and only takes turns.

## Tests

The simulator's `throttle_delays_writes_and_neither_their_flush_nor_another_user_of_the_mount`.
