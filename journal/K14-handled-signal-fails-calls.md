# K14: a handled signal failed waiting calls

## Found by

A model-run test with paused nodes.

## Symptom

30 s after an `SA_RESTART` signal, `fsync` failed with `EINTR` and `close` with `EIO`. A killed process stayed as long.

## Cause

`FUSE_INTERRUPT` does not say whether a signal is fatal, so every signal ended its request after 30 s.

## Fix

A waiting request reads its caller's pending and handled signals from `/proc` every 2 s, and ends only for a fatal one. An abandoned `FLUSH` continues, so that it releases its locks.

## Cost

A killed process outside the mount's pid namespace waits until the outage or the mount ends. So does one that waits inside the kernel for a directory's lock, which a surviving call holds; that call used to fail after 30 s if it had a signal.

## Tests

The regression scenario of K14.
