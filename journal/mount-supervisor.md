# A mount outlives its process

## Problem

A mount was one process. When it died, the kernel aborted the connection, and each descriptor, working directory and bind mount gave `ENOTCONN` for good. An upgrade did the same, so it stopped every job.

## Design

A *supervisor* mounts the filesystem, keeps `/dev/fuse`, and starts a *worker* that serves it. There is one way to change the worker: the old one ends, and the new one takes over from *records* in a `memfd`.
An upgrade differs from a crash only in that the old worker first brings itself into a state in which its death loses nothing.

### Records

A record is a MessagePack value and three counters in shared memory. A write sets a counter, and makes no system call.

| Record | Written | Why the kernel or an application depends on it |
|---|---|---|
| Node; directory | At the first lookup; the counter at each lookup and forget | Node ids, aliases and lookup counts |
| File handle; directory handle | At the open | Handle ids, their flags and sticky errors |
| Uncommitted writes of a file | Counters before each reply to a write, and after each commit | They become dropped writes |
| Sizes and the link directory of a file with a writable handle | At each change; three counters at each write | `RWF_APPEND` and the truncation after a failed write name the kernel's size. Zeros below it are stores |
| Locks of a file; holders of an exclusive lock | At each change | A lock is released with its handle, and a lost one fences its holders |

A successor reads the old file, writes its own, and passes that to the supervisor before it reads a request. So the format can change, and a crash during the takeover leaves the old file intact.

The kernel's pages are not recorded. The successor assumes the worst: any page is cached, outdated and padded. The mount already had that state after another mount's truncation. It [drops the mappable pages first](successor-pages.md).

### Sessions

Each worker has a new mount id. Its first request to a shard is `ReplaceSessions`: one command opens a session, moves the predecessors' locks to it, and ends their sessions.
That fences the dead worker's requests that are still on their way, and frees its range leases and credit. The reply lists the locks, and the worker releases those that it has no record of.
A record is a lower bound: it is written after an acquisition and before a release.

### Requests

Each worker reads from its own clone of the device, which the supervisor holds too. After its death, `FUSE_NOTIFY_RESEND` returns its unanswered requests to the queue, with a flag.
After a crash, a flagged mutation fails with `EIO`, and any other request is executed. Without that notification, closing the clone fails them all with `ECONNABORTED`.

### The drain

1. New mutations and writes wait, and those in progress end. The further parts of an append pass.
2. Fills of mappable files wait, and the other pages of those files are dropped. No page then has a store, and none can get one.
3. The buffers are committed.
4. All other requests wait. The worker tells the supervisor that it has begun none of the waiting mutations, and exits.

A request in progress can need a kernel lock that a waiting one holds. So the first two steps have a timeout, after which the waiting requests run and the drain starts again.

## Options that were rejected

| Option | Why not |
|---|---|
| The supervisor relays each request | Two more copies and context switches for each |
| The successor continues the old sessions | Sequence numbers, lease cursors and credit balances would have to be recorded, and delayed messages of the dead worker would still count |
| Request ids derived from the kernel's, so that a resent mutation returns its recorded result | One request can be several mutations, on several shards, with retries that depend on what it has read. An error is allowed, and is what an expired session already gives |
| A record of each mutation in progress | It costs each write an allocation. One flag, whether the predecessor has drained, says enough |
| No records of nodes; unknown ids are adopted on use | A lookup cannot tell whether the kernel holds the inode with old pages |
| Write buffers in shared memory | A worker that has panicked may have corrupted them, and the OOM killer would free nothing |

## What failed

| Wrong guess | Symptom | Correction |
|---|---|---|
| `KernelConfig::capabilities` returns all flags of `FUSE_INIT` | It hides `FUSE_INIT_EXT`, so the replayed handshake lost the upper 32 flags. The worker then cached reads that should be direct. `errors/dropped_writes_are_not_published` showed it | The replay sets that flag |
| The record of a handle can last as long as the handle | `RELEASE` is answered before the close. A worker that was killed in between left a handle that the kernel never releases. It was found while looking for the cause of one `SIGBUS` in the test of kills: a leaked writer keeps reads of dropped bytes failing. That run had no logs, so this is not proven to be its cause | The record is removed before the reply. A resent open releases the handle that has its request id |
| A test of that leak can use an unlinked file | It passed without the correction, because the kernel forgets the node | An `O_PATH` descriptor keeps the node |
| A crash ends a process as a kill does | After `SIGABRT`, one worker was not replaced in 60 s, and its supervisor saw no end. By the kernel's design, a core dump first waits for all threads, also with a limit of 0, and a new worker has one that waits for its own lookup. The stacks were not captured | The worker exits in a handler of those signals, so it dumps no core |
| "Any size" is a safe state for the successor (K440) | The mount recognizes an unknown caller's `RWF_APPEND` by a list of sizes, and by a change since the handle's version. The successor had neither: 11 of 172 records were overwritten in 12 upgrades, and a `pwrite` at offset 0 got `EINTR`. An `O_TMPFILE` lost its directory | They are recorded. A drain advances each handle's version over the worker's own commits, which the successor would take for another mount's. The first attempt did that from the cached attributes, and an `ftruncate` still got `ESTALE` |
| The same (K481) | With no admitted size, each fill counted as padding, so stored zeros were dropped | That size is recorded too. A query of the kernel's size, or a raise, would wait for the page that the first fill has locked |
| A write that waits at the gate has had no effect, and has locked its last page (K442) | The kernel has copied a cached write, and locks that page only if it is unreadable. The page kept its stores, which had no base in the successor. The byte model saw one `SIGBUS`; a loop of `pwrite` and stores showed it at once | The drain drops that page too, unless the invalidation blocks. Holding each inode's lock instead would keep writes from being copied, but a waiting truncation already holds it; not built |
| A worker that has no exit status after 0.5 s was killed | Once, the third crash of a series still resent its request. By reading, a thread that waits for its own lookup delays the status; that run had no logs | The supervisor reads the exit code of the other threads |
| A successor can count each inherited loss as unreported ([K443](bugs/K443-takeover-reports-loss-again.md)) | An `fsync` failed again after each upgrade or kill | The report is recorded |
| A held write can be classified when it is executed | From reading: a `stat` can raise the size meanwhile, and the append then looks like an overwrite | Its offset is recorded at its arrival |

From reading: the kernel fails a request that it copies for a thread with a fatal signal. So an upgrade stops the drained worker before it kills it. A thread that waits for its own request never stops,
and timeouts for the stop and the exit then added 0.6 s to the pause. The supervisor now reads the threads' states instead.

## Measurements

An unoptimized build on a host with a load of 80, and three mounts under the byte model: 25 killed workers were replaced in a median of 0.54 s and at most 1.02 s. `upgrade mount` took 0.45 to 1.5 s, which includes the new worker's
connection to the cluster, during which the old one still serves. On 3 shared cores with a load of 140 to 250, 200 kills took a median of 1.2 s and at most 2.5 s, and the model found no violation.

The following are development builds of 7756ee70 or its predecessors, on a host with a load of 60 to 200.

| Run | Result |
|---|---|
| `fault-test run worker-kills`, twice | No violation in 31,423 and 31,846 operations, of which 372 and 378 got `EIO`. The next worker answered after a median of 0.20 and 0.23 s, and at most 0.77 and 0.87 s |
| `fault-test run worker-upgrades`, twice | No error in 22,212 and 20,041 operations. In the second, 18 of 86,137 calls took 1 to 1.5 s. The longest was the rename of a directory that another mount keeps moving, which can wait 0.5 s without an upgrade, and spanned two. The other calls paused for 0.2 s in that trace, and for 0.8 s in one before the supervisor read the threads' states |
| The byte model's workload 2 under upgrades | 149 seeds and 480 upgrades without a violation. With K442 fixed and without the fix of K482, two runs of two lost a write, because a drain drops pages beneath waiting writes |
| Linux 6.1 and 6.12 under qemu, `worker_kill_test` | 10 kills each under three writers; no caller hung. 6.1 refuses the upgrade in place |
| `perf record` of a worker, under loops of `open`, of creations, and of 100-byte writes | The functions of the records have 0.4 to 0.6% of its samples. MessagePack, which the RPCs use too, has up to 3.1% |

### The pauses above 1 s

In a further run of `worker-upgrades`, with 100 upgrades at a load of 90, 48 of 82,503 calls took over 0.8 s, and the longest 1.87 s. Nearly each group of them began with the rename of a directory. That holds the kernel's rename mutex and its parents' locks, for which the other calls waited.

| Renames of directories | Count | Over 0.3 s | Longest |
|---|---|---|---|
| Near no upgrade | 148 | 0 | Under 0.3 s |
| Near only another mount's | 429 | 26 | Under 0.9 s |
| Near one of their own mount | 159 | 30 | 1.87 s |

So an upgrade also delayed other mounts. The old worker's leases belong to its mount id and outlived its session, and a shard waits up to 470 ms for a silent holder of a directory's lease.
`ReplaceSessions` now acknowledges all recalls of the predecessors. Two development builds then ran that scenario at the same time, at a load of 110 to 130; the second also has the later changes of other components.

| | Calls | Over 0.8 s | Over 1 s | Longest | Directory renames over 0.3 s: near another mount's upgrade; near their own |
|---|---|---|---|---|---|
| Before | 77,881 | 58 | 29 | 2.02 s | 35; 48 |
| After | 77,810 | 14 | 7 | 1.30 s | 8; 32 |

So the target of 1 s is still missed under that load. The rest was not traced. The guess is the pause itself, plus the 0.5 s that a lookup of a moved directory can wait for a lock.

## What remains

- The FUSE threads of a worker share one device, where each had a clone. That shares the lock of the kernel's list of unanswered requests.
- Each cached page is read again after an upgrade. A drained worker could record its fingerprints and sizes.
- After a crash, stores since the last write-back are dropped although the kernel still has them. A recorded page version would commit them if no other mount has changed the file.
- Before Linux 6.9 an upgrade would need the worker to stop reading its device, which `fuser` does not offer. A killed worker can also leak the handle of an unanswered open there.
- After a crash, a handle's own changes count as another mount's. So an unknown caller's `ftruncate` through an `O_DIRECT` descriptor can fail once with `ESTALE`.
