# K187: inotify reported the mount's internal directory

## Found by

A model-run review of the write path.

## Symptom

While a file was mapped, a watch of the mount's root got an open and a close of `.shinglefs-<random>` every 2 s. No data was affected.

## Cause

The periodic write-back, a fix of K161, opened that directory for `syncfs`. The kernel reports an `open` to the watches of the parent.

## Fix

It opens a subdirectory of that directory.

## Tests

`mappings/write_back_causes_no_inotify_event`.
