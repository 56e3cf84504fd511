# K14: a handled signal failed waiting calls

## Found by

A model-run test with paused nodes.

## Symptom

30 s after an `SA_RESTART` signal, `fsync` failed with `EINTR` and `close` with `EIO`. A killed process stayed as long.

## Cause

`FUSE_INTERRUPT` does not say whether a signal is fatal, so every signal ended its request after 30 s.

## Fix

A waiting request reads its caller's pending and handled signals from `/proc` every 2 s, and ends only for a fatal one. An abandoned `FLUSH` continues, so that it releases its locks.

## Why it is a limit of FUSE

A killed unknown caller cannot be told from one with a handled signal. `request_wait_answer` sends one `FUSE_INTERRUPT`, which has only the request's id, for the first signal of any kind. A fatal signal then removes only a request that the mount has not read, and sends nothing. Linux 6.9 can return read requests to the queue, but that check is made once, at the signal. The request's pid is 0, so `/proc` cannot help. Ending each interrupted request would bring back the false errors of `fsync` and `close`, which are worse than the wait.

Two ways to let the kernel decide were tried with a minimal FUSE server on Linux 7.3. A reply of `ERESTARTSYS`, which would restart a handled call and end a killed one, is refused with `EINVAL`. After `FUSE_NOTIFY_RESEND`, the killed caller's request stayed in the queue, and the caller exited only after its reply.

A supervisor changes neither case. It could fail all unanswered requests by closing the worker's device, but cannot select one.

## Cost

A killed process outside the mount's pid namespace waits until the outage or the mount ends. So does one that waits inside the kernel for a directory's lock, which a surviving call holds; that call used to fail after 30 s if it had a signal.

## Tests

`signals/handled_signal_fails_no_call`. `signals/killed_unknown_caller_exits_during_outage` and `signals/killed_caller_leaves_directory_lock_queue` are expected to fail.
