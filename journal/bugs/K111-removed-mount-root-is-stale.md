# K111: calls on the removed root of a `subdir` mount failed with `ESTALE`

## Found by

A model-run test of the clients.

## Symptom

`stat`, `opendir` and `listxattr` failed.

## Cause

No lookup returns the root, so the mount had no record of its attributes.

## Fix

The root gets a node with its first attributes.

## Cost

None.

## Tests

`names/removed_subdirectory_root_answers_calls.py`.
