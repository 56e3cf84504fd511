# K174: append group stalls

## Found by

A model-run test of the mount.

## Symptom

Three callers outside the mount's pid namespace append through O_RDWR descriptors with O_APPEND added by `fcntl`, and some of their records end at a page boundary. Their calls stall until an append group times out after 3 s, and another mount's append can still split a record.

## Fix

None. The bug is open.

## Tests

The `K174` scenario, an expected failure.
