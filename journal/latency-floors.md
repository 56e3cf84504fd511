# The floor of small operations

## Problem

T11 was missed for create, rename, unlink and small writes, and the only limit known was a model.
The workloads are those of `docs/reference/performance.md`: 16 Python processes on 4 mounts, drives on tmpfs,
TLS and five voters. Unless stated, timings come from otherwise idle virtual machines with 32 vCPUs
(AMD Zen 3), with a new cluster for each variant. The machines' speed drifted by about 10%, so
variants ran alternately. [cpu-and-latency.md](cpu-and-latency.md) and
[small-operations.md](small-operations.md) list the earlier attempts.

## Measured floors

A throw-away program served the same workload with `fuser`, eight threads per mount, zero TTLs for
files, and names in a hash map. It used blocking threads and plain TCP, with one connection and one
log file per thread. It had no encryption, encoding, ordering or state machine, so no correct system
can do as little.

- **(a)** FUSE alone.
- **(b)** Also one echo RPC per lookup and mutation. A written file goes to three servers in parallel
  before its commit.
- **(c)** Also, per mutation, a message to four followers. The leader and each follower write 4 KiB and call
  `fdatasync`, and the leader waits for two. File data is written and flushed too.
- **(d)** As (c), but no lookup asks the server.

Operations per second, as the median and range of three runs, or five for shinglefs:

| | Small write with `fsync` | Without | Create | Stat | Rename | Unlink |
|---|---|---|---|---|---|---|
| (a) | 18,000 (16,900-19,400) | 19,000 (18,000-20,600) | 30,000 (27,000-32,400) | 69,600 (62,900-73,700) | 38,400 (36,000-42,900) | 45,600 (41,000-49,300) |
| (b) | 9,100 (8,700-9,900) | 10,200 (9,300-10,800) | 20,500 (19,400-23,100) | 45,100 (41,000-48,200) | 22,300 (20,400-23,900) | 27,800 (26,600-30,200) |
| **(c)** | **7,200** (6,400-7,400) | **7,600** (7,400-7,700) | **16,400** (15,700-16,600) | **44,000** (42,200-44,200) | **16,900** (16,400-17,400) | **20,200** (20,100-21,000) |
| (d) | 7,600 (7,100-7,700) | 7,800 (7,800-8,200) | 18,500 (17,900-18,700) | | 21,800 (20,900-23,000) | 24,200 (22,700-25,500) |
| T11 | 3,800 | 9,200 | 13,700 | 27,800 | 10,500 | 14,700 |
| shinglefs before | 2,830 (2,570-3,060) | 2,940 (2,620-3,090) | 6,240 (6,110-6,820) | 26,500 (25,200-28,800) | 6,350 (6,190-6,870) | 8,190 (7,800-8,590) |
| shinglefs after | 3,170 (2,860-3,280) | 2,950 (2,880-3,230) | 7,310 (6,440-7,560) | 28,100 (26,500-29,300) | 6,540 (6,070-6,730) | 8,190 (7,780-8,610) |

Only the target for small writes without `fsync` is above the floor: it cannot be met here while
`close` is durable. The others are 53% to 83% of the floor, and mutations reach 39% to 45%.
That gap is our software's cost, not a limit of the machine.

## Requests per operation

| Operation | FUSE requests | RPCs that the caller waits for |
|---|---|---|
| Create and close | `LOOKUP`, `CREATE`, `GETATTR`, `FLUSH`, `RELEASE` | 2; before, 3 |
| Stat | `LOOKUP`, `GETATTR` | 1 |
| Rename | Two `LOOKUP`s, `RENAME` | 3 |
| Unlink | `LOOKUP`, `UNLINK` | 2 |
| Small write | Those of a create, `WRITE`, `FSYNC` | Those of a create, three parallel appends, and the commit |

There was no `GETATTR` of the parent and no query of an extended attribute.

## Attempts

| Change | Own effect | Decision |
|---|---|---|
| A create leases its file, which answers the `GETATTR` after it | Creates 6,570, 6,200 and 6,400 to 7,090, 7,560 and 6,440/s; small writes with `fsync` 2,740, 2,860 and 2,960 to 3,050, 3,170 and 2,860/s | Kept |
| Task chains in the mount: a task that a request or a control connection wakes runs next on the same thread | Stat 26,500, 26,200 and 25,200 to 28,200, 27,100 and 29,300/s, but no change in two later pairs. CPU per stat 0.32-0.37 to 0.28-0.32 ms. Checkpoint throughput was lower in four of five pairs, by 5% on average and with overlapping ranges; that is unexplained | Kept: it also replaces two other mechanisms |
| Chains also through the RPC server, openraft's tasks and the log writer (commit 22e3b4f) | CPU per unlink 1.67-1.75 to 1.05-1.25 ms, but unlinks 7,400-8,200 to 6,000-6,800/s and renames 5,900-6,500 to 5,100-5,400/s | Removed |
| That, on a current-thread runtime per node; with two workers | Unlinks 6,750 to 6,600/s; to 6,980/s (one run each) | Rejected |
| That, with one or two appends in flight per follower instead of 16 | Unlinks 7,020 to 6,970 or 6,560/s (one run each) | Rejected |
| That, with tokio's eager driver hand-off | Unlinks 7,020 to 6,550/s (one run) | Rejected |
| That, with unchained sends; with appends to two followers only every 3 ms | Unlinks 6,830/s; 6,330/s (one run each, with contention for the host's CPUs) | Rejected |
| That, with one or two FUSE threads, or one worker per mount | Unlinks 6,750 to 6,280-6,630/s (one run each) | Rejected |
| Fat LTO with one codegen unit | Creates 1% to 13% and unlinks -2% to 7% faster in three pairs. The build took 393 s beside two others, instead of about 140 s | Rejected |
| The program's text in huge pages | No gain with one caller (three pairs, Zen 5, loaded machine) | Rejected |

## Where the time goes

The wrong guess was that thread hand-overs make a commit slow. Chains removed most of them and a third
of the CPU time, and the rate fell: a leader then does in series what several workers had overlapped.
Three more checks, of one run each:

- Queueing at a leader is a small part. Unlinks ran at 7,100/s with one shard and 8,100/s with 16.
- So is the wake-up of idle vCPUs. With a `SCHED_IDLE` busy loop on each, the median unlink took
  1.63 ms instead of 1.70 to 1.85 ms, and the rate did not rise.
- With one caller and everything pinned to one CPU (Zen 5, loaded machine), an unlink took 0.99 ms,
  or 0.84 ms with chains everywhere, and 0.13 ms in program (c).

So the cost is the length of the code path. Over half of a leader's samples are in user space, and no
function has more than 3%: they are tokio's channels and notifications, openraft, allocation and decoding.

## Not built

| Idea | Why not |
|---|---|
| A Raft implementation that is one synchronous loop | It is the only step left that could approach (c), and it replaces the most safety-critical library |
| A lease on all names of a directory | Rows (c) and (d) differ by 13% to 29%, and a gain of that size would meet no further target for create, rename or unlink. The mount would need every name of the directory |
| Send a small file's data and its commit together | An extent may refer only to flushed data (I3) |
