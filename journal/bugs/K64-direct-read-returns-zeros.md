# A direct read returns zeros beside a truncation

## Found by

A model-run test of the mount.

## Symptom

A read returned 3,000 zeros and then the bytes of a write that had been truncated away.

## Cause

A read samples the buffered writes and then fetches the extents. If a truncation committed in between, it laid the old sample over the empty file.

## Fix

The sample is used only if nothing but this mount's writes has changed the file since. Otherwise the read waits for the commit and reads again.

## Cost

A read that meets another mount's change of a file with buffered writes waits for their commit.

## Tests

The `K64` scenario.
