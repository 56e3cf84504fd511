# K905: appends beside 512 cached readers saturated the worker

## Found by

An independent model-run test of mounts.

## Cause

Before a raise of the size, the mount [inspects each thread](K2-cached-read-returns-zeros.md) that has read to the end. Each of those readers could begin the same raise, and made its own scan of all others. A sleeping thread stayed in the set for 1 s, because it might still wait for its reply.

## Fix

Concurrent raises share one scan, if that has begun after their call. A thread whose `wchan` shows a wait for a timer, a futex, a poll or a pipe is in no read, and leaves the set at once. The list names the waits that are safe, so an unknown one keeps its thread in the set.

With 512 readers that poll once a second, and a local appender that pauses for 20 ms, in one run each on a loaded host:

| | Before, release build | After, development build |
|---|---|---|
| Appends in 6 s | 97 | 145 |
| Cores of the worker | 1.05 | 0.30 |
| Its `read` calls each second | 161,699 | 4,947 |

## Cost

A raise can wait for an earlier scan and then for its own. At first, two starved readers could so delay it for 20 s; one timeout of 10 s now covers both scans.

## Tests

`appends/append_inspects_idle_reader_once` counted 20,757 reads before, and 556 after. Unit tests of `end_readers.rs` check the shared scan and its timeout.
