# K150: a commit set the modification time back

## Found by

A model-run test of the clients.

## Symptom

After one mount closed a file, its `st_mtime` fell behind that of another mount's later write or `utime`. So `make` missed that change.

## Cause

A commit assigned the time of its last write without a condition.

## Fix

An update says whether its time is that of a write. Such a time yields to a later one that is not in the future, which then advances by 1 ns. The flag is absent in older log entries, so they keep their effect.

## Tests

`times/buffered_write_keeps_later_modification_time`.
