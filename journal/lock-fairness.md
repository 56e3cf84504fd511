# The order of lock waiters

## Problem

A release woke every waiter, and the first `SetLock` to reach the log won. The previous holder needs no wake-up, so
it often won again: one `flock` waited 69 s among six contenders. Six waiters that arrived 400 ms apart got the lock
in the order 3, 5, 4, 1, 2, 0, and the previous holder came before the last of them.

## Options

| Option | Result |
|---|---|
| A replicated queue | Not built. It changes the stored format, and each wait costs a log entry |
| The leader refuses a `SetLock` that passes a waiter | Not built. `SetLock` does not say whether it blocks, and a cancelled waiter would cause a false `EAGAIN` |
| The leader delays such a `SetLock` | Not built. A mount sends one `SetLock` per inode at a time, so the delayed one can block the waiter itself |
| A blocking request first queues with its query, in soft state (chosen) | Arrival order. An uncontended lock and unlock took 1.17 to 1.51 ms against 1.23 to 1.36 (medians of four alternating runs, load average 85) |

A waiter yields only to an earlier one that could be granted now, so the queue cannot add a deadlock. In return, readers
that always overlap can starve a writer, as on Linux. A waiter that is killed keeps its position for up to a second.
