# A cached read returns zeros that nobody wrote

## Found by

The tests in [fuse-contract.md](../fuse-contract.md), and a model-run test with readers beside rewrites.

## Symptom

Beside rewrites with `O_TRUNC`, a read returned 389,120 zeros.

## Cause

The kernel kept its old size after a short fill.

## Fix

The mount [lowers the size first](K63-locked-read-returns-zeros.md). The 15 ms that a reader gets before the size rises now count from the moment at which its page is dropped, not from the fill.
Before a smaller size reaches the kernel, the mount drops the page that it would zero in place. If the page may be dirty or locked by a waiting fill, it waits only 15 ms for that.

A read that reaches the kernel's size first sends a `GETATTR`. The mount records that thread, and before a raise it waits until the thread has slept, or run for 1 ms, but for at most 10 s.
Commit 1b6fa29 had removed such a wait for its latency. It reads only `status` and `schedstat`, because `stat` blocks during an `execve`.

The race needs a preemptible kernel or a descheduled virtual CPU, so no test had shown it. On Linux 6.12 with `preempt=full` under qemu, a real-time thread preempted a reader and let another thread extend the file:

| Preemption | Version | Reads with zeros |
|---|---|---|
| At random, for 60 ms | Without the wait | 0 in 616 extensions |
| While the reader's stack showed `filemap_get_pages`, for 500 ms | Without the wait | 45 in 113 |
| The same | With it | 0 in 49 |

## Why the rest is a limit of FUSE

An unknown caller, and `sendfile` or `splice`, name no thread. Nor does a read below the size, whose page a truncation zeroes in place. Such a reader can still be preempted between taking the padded page and loading the size. [fuse-contract.md](../fuse-contract.md#two-limits-that-the-protocol-cannot-remove)
shows that no notification prevents that. Only bypassing the cache does, which [loses the reads into mappings](K45-read-into-mapping-is-lost.md) for good, and forbids shared mappings before Linux 6.6.
The `open` decides the mode, before the mount can know whether a mapping follows. So an `O_RDWR` descriptor has either this race or that loss, and it has the race.

## Cost

A write or `stat` that extends a file waits 15 ms if its last page was read through the cache within the past second.
It also waits for each runnable thread that has read to the end through the cache: two ticks for a busy one, and as long as a starved one gets no CPU. In the test above, the mean write took 555 ms instead of 41.

## Tests

The `K2` scenarios, and `growth_waits_for_preempted_read_at_end_of_file`. That checks the wait, because the zeros need such a kernel.
