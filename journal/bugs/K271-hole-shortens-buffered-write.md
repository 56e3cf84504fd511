# K271: hole shortens buffered write

## Found by

A model-run test of the mount.

## Symptom

A hole that another mount punches at the end of a buffered write shortens the file.

## Cause

The commit omitted the bytes that the later hole had replaced, and the shard took the size from the remaining extents.

## Fix

An update has a `min_size_bytes`, which is the end of its writes unless a truncation has removed that. The leader refuses such an update after any further truncation, also if it has no extent. Only commands of rules version `V5` have the field.

## Tests

`coherence/remote_hole_keeps_size_of_buffered_write`.
