# A read-only close commits no stores

## Found by

A model-run test of the mount.

## Symptom

Stores were lost with their mount although a descriptor of the file had been closed after them.

## Cause

The kernel writes the pages back at every `close`, but the mount committed them only for a writable descriptor.

## Fix

Every `close` commits a file that has uncommitted stores.

## Cost

A reader's `close` waits for that commit, and returns its error.

## Tests

The `K49` scenario.
