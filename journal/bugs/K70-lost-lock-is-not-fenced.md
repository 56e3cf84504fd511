# K70: a mount that had lost its lock served cached reads and changed attributes

## Found by

A model-run test with network partitions.

## Symptom

The former holder read old bytes, overwrote the new holder's mode and extended attribute, and closed the file, all without an error.

## Cause

Only uncached reads and changes of data checked the lock's session.

## Fix

Changes of attributes use that session too, and `close` and `SEEK_END` confirm it. A locked handle drops the kernel's pages within 250 ms once its session is in doubt. `fstat` and `getxattr` still succeed, with current values.

## Cost

One timer for each handle that has had a lock.

## Tests

The regression scenario of K70.
