# Space and quota credit

## Problem

A mount accepted a `write`, and the shard checked quota and space at its commit. A database rolls back only if `write` fails, so a late refusal corrupted it
([K140](bugs/K140-dropped-journal-corrupts-sqlite.md)). The mount kept refused bytes, and guessed from locks and overwrites which writes to commit before they returned.
That took over 500 lines and a dozen further bugs, still left a window, and made SQLite and HDF5 10 to 25 times slower under any quota.
`fallocate` reserved nothing (K403), and each shard could spend the whole rest of a quota while shard 0 had no leader (K411).

## Options

Only the chosen ones were built.

| Question | Option | Assessment |
|---|---|---|
| Unit of credit | A file | Needs no notion of an account. But a closed file's credit returns up to 200 ms later, so thousands of small files a second would hold it all |
| | A mount and the set of quotas that apply (chosen) | The holders are as many as the mounts. A version tells a mount when a file's account may have changed |
| Where the leader keeps it | In the log | A commit for each renewal and return |
| | Soft state, as two cumulative counters (chosen) | Messages merge by maximum, so loss, repetition and failover need no special case |
| Recall | A long poll | One more request for each mount and shard |
| | The keep-alive's reply (chosen) | No request and no timer, but up to 3 s. Grants shrink with the remainder, so only the last writes before a limit wait |
| Quota across shards | Logged allotments from the root's shard (chosen) | Each shard aims at its need plus 1/(2n) of the remainder. Its spare shrinks when another reports a need, so no recall message exists |
| Space across shards | The same ledger | Every write would depend on shard 0 |
| | 1/n of the published free space (chosen) | No request. A larger one is published first |
| Physical space | Commit each write near the limit | The old slowdown, and staged copies when space is scarcest |
| | Trust `available_bytes` | It is exact only to the partly written segments, so `fsync` could wait for ever |
| | In the last 5%, grant only against writable segments (chosen) | Padding beyond that takes the rebuilds' reserve |
| `fallocate` | A byte count for each file | Writes outside the range would spend it |
| | Logged ranges, counted in `allocated_bytes` (chosen) | Usage, `chown`, unlink and `st_blocks` follow without further code |

## Results

Development builds on one loaded machine (load 75 to 86 on 32 cores), five nodes, three alternating runs. SQLite commits three transactions of 1 MB. HDF5 reopens a file,
overwrites a dataset and adds 300 of 8 KiB.

| Seconds | No quota | 100 TiB | 100 MiB |
|---|---|---|---|
| SQLite, a4452cf6 | 1.19 to 1.47 | 10.9 to 16.1 | 10.4 to 16.2 |
| SQLite, credit | 0.87 to 1.46 | 1.08 to 1.53 | 0.82 to 1.21 |
| HDF5, a4452cf6 | 0.57 to 0.65 | 10.6 to 19.2 | 9.4 to 17.0 |
| HDF5, credit | 0.58 to 0.69 | 0.44 to 0.78 | 0.50 to 0.74 |

Three checkpoints of 16 ranks on two mounts, at 1/64 of the size, sent no `AcquireCredit`, with or without a quota. They sent 41 and 40 keep-alives, against 45 and 41 on a4452cf6.
Nothing was measured with more mounts, or on an aged cluster. A checkpoint needs no request only while its mount's share, 1/(shards x mounts) of the free space, covers it.

## What failed

- A refusal overtook the close of a file that was unlinked while open, because its mount still saw a link and did not hasten the report. A mount now reports all closes before it accepts a refusal.
- Credit stopped as soon as no segment was writable, which left the last opened segment empty: 20.25 of 21.44 MB were usable on a cluster of 29 segments. The rest of a shard's open segments now counts.
- `status` called a cluster full only at zero available bytes, which late refusals had always reached. With credit, 5,760 bytes remained.
- About 20 scenarios had used a quota to make a mount drop accepted writes. Those that test dropped writes now lose a lock instead.

## Costs

- An `open` for writing takes one more request, in parallel. With that request at the first write instead, `munmap` waited during an outage.
- Once a quota is used up, every write takes a request, also to a reserved range.
- A write that needs the credit of a dead mount waits up to 30 s.
- A mount that outlives its session still commits its buffer, which can exceed a quota.
- After a failover, the new leader does not count unreported credit against the free space. The margin of 5% has to absorb that.
- Each exchange visits every quota. That was not measured with thousands of them.

## A remaining stall

On a host with a load average above 200, `quotas/waiting_writes_leave_write_buffer` blocked the write outside the quota in 3 of 12 runs. The cause is not established; the mount logged no wait.
