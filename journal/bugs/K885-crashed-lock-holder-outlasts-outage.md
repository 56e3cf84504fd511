# K885: a crashed holder of a lock could not exit during an outage

## Found by

An independent model-run review of the fix of [K900](K900-cut-off-close-keeps-lock.md).

## Symptom

On a cut-off mount, a process with a shared `flock` survived `SIGQUIT`, `SIGABRT` and `SIGSEGV`, and a later `SIGKILL`, until the outage ended.

## Cause

Its `close` waits until the mount sees a pending fatal signal. The kernel dequeues a signal that dumps core, and discards those for a process that is exiting.

## Fix

A thread also counts as killed if it is exiting and its exit code names a signal. `PF_SIGNALED` was rejected: a normal exit sets it in all other threads, and the last of those closes the files.

## What remains

A `SIGKILL` during a normal exit leaves no trace, so that exit still waits. An unknown caller's kill is not seen either (K14), nor the crash of a process that the mount may not trace.

## Tests

`signals/crashed_lock_holder_ends_during_outage`.

An independent review found a further cost. With stalled drives, a crashed holder with buffered writes is reaped after 1.5 s, and its lock stays held until their commit. 7321e86e does that only after `SIGKILL`.
