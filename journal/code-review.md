# Code review for wrong answers and data loss

## Method

A reviewer who wrote none of the code took the defects that the documents admitted, and then read the
write and commit path, zone resets, the drive service, the emulator's flush, the Linux back end, TLS,
the Raft adapter and the FUSE adapter against I1 to I12. The kernel's behavior was taken from recall and
from excerpts of `fs/fuse/file.c`; the sources of openraft and rustls were not reread. A test marked
"fails" was also run without its fix.

## Fixed

| Defect | Fix | Test | Without the fix |
|---|---|---|---|
| After another mount's `close`, a new reader got the old end of the file if its own mount was writing to it (P3). The kernel ignores a size reply that overlaps a write | A read-only open uses direct I/O while the file is open for writing on the mount | `open_sees_size_of_other_mount_during_local_writes` | Fails in the first round |
| A cached reader could keep bytes that its own mount had overwritten. Older kernels drop the pages only before a direct write, or not at all | The mount invalidates the range before it replies, if such a reader exists | `cached_reader_sees_each_write_of_its_mount` | Passes on Linux 7.3, which also invalidates afterwards. No older kernel was run |
| Replies to `chmod`, `link` and a `create` of an existing file raised the size without dropping the padded page | They prepare the size report like `GETATTR` | None | |
| A lookup's attributes could answer a later system call's `GETATTR` on a directory | Only attributes of other kinds are reused | None | |
| A mount that was paused between computing a TTL and replying let the kernel outlive the lease | After a reply that took over 25 ms, the mount expires the entry | None | |
| A cross-shard `rmdir` returned `ENOTEMPTY` for a directory that had been filled under another name. The loop check and a rename's remote target had the same fault | The failure is [confirmed under intents](cross-shard-transactions.md#exact-failures) | `rmdir_ignores_entries_created_after_its_directory_was_renamed` | Fails |
| A moved drive put two columns on one node, so two node failures made the segment unreadable | The segment counts as degraded, and repair moves a column | `columns_are_separated_after_a_drive_moves_to_another_node` | Fails with `Undecodable` |
| A follower or learner with a full drive counted as healthy | Its replies say so, and the leader treats it as silent from then on. A node whose learner failed is tried last | `voter_with_full_drive_is_unhealthy_and_replaced_on_a_node_with_free_space` | Fails |
| A throttled task blocked the urgent repair of its segment | The planner ends it, releases its zone and starts an urgent one | `throttled_rebuild_becomes_urgent_when_a_second_column_is_lost` | Fails |
| A data drive that was unusable at start stayed unused | It is opened and started again every 10 s | `drive_that_fails_at_start_is_served_when_it_recovers` | Not run |

Nothing was found in the write buffer, the segment writer, sessions, zone tasks, reconciliation, the
append path, the emulator's flush, the Linux back end or TLS.

## Not fixed

The first three were fixed later (`growing-files.md`, `small-operations.md`). `docs/reference/semantics.md` states the others.

| Deviation | Why it remains |
|---|---|
| Zeros for a preempted reader of a growing file | The kernel takes the page and then reads the size, and the mount cannot see that a reader holds a page. `FUSE_NOTIFY_STORE` raises the size before it copies, so the page cannot be filled first. Only direct I/O is exact, at 10 to 30 times the cost of small reads |
| An old end of file for a handle that is already open | The kernel ignores a size reply that overlaps another reply, a write or an invalidation. Close-to-open permits it |
| `fstat` on an `O_PATH` descriptor within 2 ms of the lookup | A request does not identify its system call. Being exact costs one more RPC for each `stat` and `open` |
| A directory's TTL starts when the caller resumes | FUSE has no absolute expiry. A TTL of zero is exact and costs two round trips for each path component |

## Failures

- The first test of the moved drive passed without the fix. The old node reported without the drive
  before the new one reported with it, so the drive counted as failed and its columns were rebuilt.
- The first test of `rmdir` exchanged two directories. That rename waits out a TTL when its target's
  lease is blocked, so the `rmdir` always won. Exchanging with a file produces the race.
- A full leader handing over to a voter with room was built and removed. When all drives fill together,
  leadership moved to a voter that had not failed its snapshot yet, and counting a failed snapshot as
  a full drive marked four working voters unhealthy. [openraft-review.md](openraft-review.md) has the later fix.

## Second review: the whole tree

### Coverage

A second reviewer read the non-test code of every crate. Most changes made during the review, up to
the lease of a new file, were read as diffs. Tests and examples were only searched: for names, repeated blocks and missing assertions.

- No dependency is unused or points up the layers. The write checks of the emulator and the Linux back
  end exist once, in `zone/src/dispatch.rs`.
- Every test asserts, directly or through a helper.
- 300 simulator seeds passed in a dev build, which checks for integer overflow.

### Defects fixed

| Defect | Fix | Test | Without the fix |
|---|---|---|---|
| An append through `io_uring` could store the buffer of an unrelated `write`. A worker's `/proc/TID/syscall` shows the call during which it was created | A thread whose program counter is 0 has no known call, and the caller's memory must start with the request's bytes | `call_of_io_uring_worker_is_unknown` | Eight appends of 10 bytes gave a file of 8,192 bytes in 1 of 3 runs on a mount; with the fix, in 0 of 33 |
| A thread that changed its I/O vectors during an append could overflow their sum and abort the mount | Each length is bounded | `sum_of_vector_lengths_does_not_overflow` | Not run |
| Each retry of a stripe nested a future. A mount that reached a shard's leader but no drives used 4.4 KB more stack every 5 s (dev build) | Retries iterate | `retries_do_not_grow_the_stack` | Overflows the stack |
| Failing a file's writes reset its count of stalled writes, which then underflowed | The count is kept | `failure_keeps_the_count_of_stalled_writes` | Fails |
| A leader kept the orphan time of a linked `O_TMPFILE` until its term ended, and a later `unlink` got no grace period | The time is forgotten once the file is linked | `linked_anonymous_file_is_forgotten_and_gets_a_new_grace_period` | Fails |

### Structure

About 60 functions and types got standard names. The column limit, the zone reserve, the whole-file
lock, the timeout of a call to a group and the handling of breakpoints now have one definition each.
`procfs` replaced five parsers. `admin.rs` of the binary was split by command.

### Left

| Finding | Why it remains |
|---|---|
| A hedged write nests a future too | The hedge budget limits how often; no overflow was seen |
| A FUSE `CREATE` that fails after it has counted its lookup keeps one table entry until the unmount | It needs an I/O error at that step |
| `FileError::NotSupported` is never constructed | It is part of the stored format |
| The simulator's audit repeats loops of the product | It is meant to be an independent check |

### Failures

- A textual rename shadowed a variable, which only a type error revealed.
- The first experiment with failing appends retried nothing, because the client could not reach the
  shard's leader either. The test now looks the leader up.
- The first review read the segment writer and missed the recursion.

## Third review: the caveats of the manual

| Defect | Fix | Test |
|---|---|---|
| A mount kept one range for each lock request, while the shard merged them and so never applied its limit | `rangemap` | `adjacent_ranges_are_merged` |
| Idle connections to the status server could take all of a node's file descriptors | 64 connections, each for one request and 20 s | `connection_above_the_limit_waits_for_the_timeout_of_idle_ones` |
| The fault test's `workload` and `read-back` exited with 0 on a missing mount | They check each mount first | `fault_test_rejects_missing_mount_and_empty_history` |
| A replacement could put a third voter in a rack | Such a rack comes last | `replacement_puts_no_third_voter_in_a_rack` |
| A restarted node served its drives to revoked credentials until it had the cluster map | The drives answer `Unavailable` until then | `drives_refuse_requests_until_revocations_are_known` |

[openraft-review.md](openraft-review.md#a-leader-with-a-full-drive) and [mount-memory.md](mount-memory.md#the-outlier-above-1-gib) have two more.

Refusing the connections instead of the drives' requests was rejected: `create` and Raft must work before a map exists. For that reason a revoked node's Raft traffic
is still accepted in that interval; closing it needs the revocations on every node's drive. The fix costs availability: a node that restarts while it cannot reach the map leader serves no reads.

Three ways to close that interval were considered later, and none was built:

| Option | Objection |
|---|---|
| Refuse all Raft traffic until the first map | A cold start deadlocks: only the map's leader sends maps, and its election is Raft traffic |
| Refuse only the shards' traffic | No deadlock, but no protection: the holder of a node's key can announce itself as the map leader and send a map without its revocation. Shard elections would also come to depend on the map's |
| Store the revocations on each metadata drive | It needs a new log record, which format 1 does not allow, and misses a node that was down during the revocation |

`drive-fault` and `drive-model` had the same interval and are not needed for a start, so they now wait for the map.

Searches found no unused dependency, no dependency that points up the layers, and no public item without a caller. The repeated blocks that were read are signatures and field lists.
Of 50 variants of two configuration files, such as other line ends and missing keys, 37 gave the same result and 13 an error with a line number.

## An intermittent test of a full metadata drive

`leader_with_full_drive_hands_over_to_a_voter_with_free_space` failed in two ways. It expected the new leader to know of the full drive before the next heartbeat's
reply, which failed in 1 of 120 runs; it now waits for that. In 16 of 900 runs a write got `NoSpace`.

The first guess was that a full leader returns `NoSpace` whenever it has no successor at that instant. That defect existed, but was not the cause. In all five traced failures
(of 300 runs) the hand-over had succeeded, and the *new* leader and at least two other voters were out of space: the test wrote 1.2 MB of state to drives of 3 MiB, which cannot
hold two snapshots and the log. It passed only if its last write came before the log's limit. Those drives now have 8 MiB, and the test asserts that only the small one is full.

The guessed defect gave a false `ENOSPC` while voters with space were silent or recovering. A follower's reply now distinguishes recovery from a lack of space, and only
the latter counts toward `NoSpace` (`leader_with_full_drive_waits_for_silent_voters_with_free_space`). Both tests then passed 3,000 of 3,000 runs.

`full_drive_refuses_commands_and_loses_nothing` failed in 14 of 300 runs: the leader's drive filled first, it handed over correctly, and the test kept proposing to it. The test now follows the leader.

## A search for other intermittent tests

The other tests were repeated on 18 shared cores, at a load average of 150 to 260. None failed: most unit test binaries in 200 runs, the cluster and metadata
services in at least 100, the fault test in 30, the POSIX tests in 6 and the end-to-end tests in 4. The last two counts cannot exclude a rare failure.
Reading the tests gave three suspects:

| Suspect | Result |
|---|---|
| Three stages of `.ci/run` install `nftables` at once on a new host | With a mock `apt-get` that takes a lock, two of three calls failed. The calls are now serialized |
| `waiters_get_lock_in_arrival_order` spaces arrivals by 400 ms, and a waiter keeps its position for 500 ms after a reply | No failure in 40 runs under load, but 7 in 25 while random processes were paused for up to 700 ms. Unchanged. No other test failed under such pauses, in 9 runs of the short end-to-end tests and 2 of most POSIX tests |
| Later fills of 64 zones must come within 3 points of the first, but earlier measurements span 3.5 | 87 fills ended at 94.1 to 96.3%, at most 1.5 points below the first. Unchanged |

## Scrub after a downtime

The scrub position follows from the wall clock, so a downtime skipped zones for a whole period. A stored position needs a format change, and neither zone headers nor the cluster map
hold a time from which the downtime could be derived. So a second cursor moves backward from the position at the start until it meets the first.
By calculation, that costs half a pass per start, however short the downtime, and at most twice the rate: 15 MB/s on a full 20 TB drive at the default period.
