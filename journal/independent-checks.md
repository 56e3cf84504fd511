# Independent checks of the mechanisms since a4452cf6

A model that wrote none of this code listed the promises of the brief and the manual, and gave each new mechanism one test on real processes. It then wrote the fixes of K480, K482 and K483, which nobody else has reviewed.

## Method

Clients on three mounts recorded each call with its times and result, and a checker compared the record with the promises. Each run ended with `fsck` and a check of P4.
A run took 40 to 180 s, with 7 to 12 nodes and two shards. The builds were development builds from 7d834c5e on, on one host of 32 cores with Linux 7.3, at load averages of 60 to 320. So no time here is a measurement.

| Faults | Kinds |
|---|---|
| Nodes | One or two nodes or leaders are killed, lose power, are paused or are cut off, for up to 7 s. The next fault follows within 3 s |
| Mounts | A mount is paused or cut off for up to 7 s |
| Upgrades; kills | A worker is upgraded, or killed, every 0.5 to 4 s, also during other faults |

A call may fail only on a mount whose worker died, or that was away for over 30 s, between the file's `open` and that call. Only the scripts that found a fault are in the repository.

## Findings

| Id | Fault | Found by |
|---|---|---|
| [K480](bugs/K480-joined-extents-hide-remote-store.md) | A lock kept an outdated mapped page, whose next store replaced another mount's synced bytes | The byte model's 19th new seed |
| K481 | After an upgrade, stored zeros were dropped, and `msync` failed | LMDB with a writable mapping |
| [K482](bugs/K482-refilled-page-replaces-cached-write.md) | A cached write returned its count, and was lost | The byte model's 423rd seed after the fix of K480 |
| [K483](bugs/K483-joined-extents-drop-unrelated-write.md) | A mount that had been cut off lost a write without a conflict, with an error | Reading, after K480 |
| K484 | `import --incremental` keeps an attribute that was removed from a directory | The repetition of the export check |

K484 was fixed later: a directory of an incremental archive now loses the attributes that it lacks. The manual of `import` says that an existing directory keeps further attributes, but a restore of a backup should not. Three of the other four need a shared mapping, and two need the cleaner to run between two calls, which no short test had awaited.

## Long runs

| Run | Build | Result |
|---|---|---|
| The byte model for 30 minutes, from seeds 3800000, 3810000 and 3820000 | 591ad3dc | 1,296 seeds passed |
| The same under faults, from 3900000, 3910000 and 3920000 | 591ad3dc | 892 seeds passed |
| fsx beside the cleaner, seeds 3700 to 3703 | 591ad3dc | 400,000 operations passed |
| SQLite, filelock and h5py of `tests/applications`, under faults of nodes and mounts, and upgrades | 591ad3dc | Passed |

## Promises

No record had a violation other than those above.

| Mechanism | Promises that were checked | Faults | Record |
|---|---|---|---|
| Supervisor | P1 to P3. An upgrade fails no call. After a kill, `rename` publishes no incomplete file, even if `close` is ignored, and each confirmed append and transaction stays | Upgrades and kills | 4,827 published files, 7,645 appends, 206 SQLite commits |
| Range leases, appends | The same across the end of a session. Records are whole, in order and present once | A mount away for 36 to 42 s; kills; leaders | 6,936 files, 11,168 appends |
| Lock handoffs | Nine ranks extend one file, and each synced range is on every mount | Upgrades and kills; a rolling upgrade | 8,662 ranges. The handoffs were not counted |
| Quota credit | Only `write`, `fallocate` and a create are refused. A reserved range takes writes from any mount. Confirmed bytes stay within the limit, and afterwards all of it is usable | Nodes, mounts, upgrades | 1,263 files, 641 refusals; SQLite stayed intact |
| Space credit | The same with 12 MiB free | Nodes, mounts | 493 files, 252 refusals. Calls waited up to 24 s for the cleaner |
| Old drives, commit marks | No confirmed file, rename, unlink or exclusive create is undone. All files are then read without two nodes, and scrubbed | Old data and metadata drives; blank ones; a power cut beside two paused nodes, with two old drives and a late node | 15,044 files, 4,087 claims |
| Confirmation | The same | Five partitions of eight nodes into 4 and 4 or 3 and 5, of 9 to 16 s | 3,910 files, 1,445 claims |
| Resumed segments | The same | Kills and power losses | 2,413 files; the logs show 110 resumptions |
| Gap hedging | The same, with HDD timing | Paused mounts, lossy links, stalled drives | 2,333 files. The hedges were not counted |
| Rolling upgrade | No call fails during `local upgrade` to the same build | | 5,307 files. It found K481 |
| Metadata copies | A recovery returns every unchanged file of its copy, and no wrong byte | All metadata drives lost, twice; five of eight; a node killed during the command | 450 files. 21 files that were overwritten after the copy gave `EIO` |
| Predicted lookups, ACLs | Each result equals that on tmpfs, while other mounts change the next names of a series and their permissions | Nodes, mounts, upgrades, kills | About 165,000 calls |
| The kernel's TTLs | No call sees a directory's old state after one of 12 kinds of change has returned | The same | 419 changes beside six walkers |
| Early creates | One `O_EXCL` winner, one inode, no name before its commit, and a loser gets the winner's permissions; beside quotas, `rmdir`, `rename` and `link` | Leaders, mounts, upgrades, kills; unknown callers | 2,451 races of six creators |
| Sealed trees | Accepted writes stay, and later changes fail. No mount has an old state after `unseal`. Open files outlive an unlink | Nodes, mounts, upgrades, kills | 191 cycles |
| Clones | Either side can change, be removed and return from the trash, beside the cleaner. A clone has buffered writes and stores | Nodes, mounts, upgrades | 152 trees, 6,161 reads, on a build from before the commit landed |
| Hot files | 24 mounts get the whole, current file | Killed and paused nodes, lossy links | 2,040 reads, with 10,063 requests for copies |
| Neighbors, selective reads | Reads return the bytes of the last `close`, also after overwrites | Those of gap hedging; a rolling upgrade | 36,774 reads. The prefetches were not counted |
| `tree`, `export` | A copy, and a series of incremental exports through `import` and GNU tar, equal their source, with ACLs and links | Nodes, upgrades | 40 copies, 36 exports |
| The Python package | A file appears whole. `CheckpointWriter` saves what another mount loads | Nodes, mounts, upgrades; kills for `create_file` | 107 checkpoints, over 5,000 files |
| CSI | Retried calls end with one volume, one bind mount and the right quota, and a deletion leaves nothing | 59 kills of the driver; leaders | 99 life cycles |

## Repetition

These runs had new seeds, and found only K484.

| Build | Checks |
|---|---|
| A branch with the fix of K481 | The byte model under upgrades: 256 seeds. LMDB and the checks of files, through 21 upgrades |
| 1a9dd306 | The byte model under faults: 159 seeds. Files, appends, the shared file, both databases, quota credit, early creates, old drives and a partition |
| ed1ea565 | The byte model: 232 seeds. Clones, `tree`, `export`, sealed trees, TTLs and predicted lookups |

No later commit was run.

## False alarms

| Report | Cause |
|---|---|
| SQLite's "malformed" on a mount that was cut off for 39 s | Its name for a read that fails with `EIO`. In five outages, all 7 such reports followed one, and all 30,637 other page reads were right. The recorder now observes SQLite's reads, and judges the report as `EIO` only if one of the same operation has failed |
| LMDB lost updates with a writable mapping | The check locked another file, and only a lock of the mapped file shows other mounts' stores |
| The rename of a sealed tree gave `EIO` instead of `EROFS` | It came after a killed worker, which had presumably dropped writes below that tree |

Once, `statfs` showed no free space 10 s after 12 MiB had been deleted on a full cluster. A write of 6 MiB then succeeded after 7 s. That was not examined.

## Not checked

Other kernels, an upgrade between two different builds, revoked credentials, fair sharing, and every target of time.

## Mechanisms that those checks had left out

Another model, which wrote none of the code, tested these on real processes at load averages of 60 to 700. The build is 3efab005 unless a row names another. Each figure is from one run, and the scripts are not in the repository.
The runs with timed drives had 12 nodes of one drive at `scale = 16`, and compared every byte that they read.

| Mechanism | Load and faults | Result |
|---|---|---|
| Equal shares | 240 and 60 threads read random blocks | 395 and 384 calls/s. Beside two killed leaders 169 and 155, two paused nodes 135 and 142, and two slow ones 177 and 163 |
| Weights of 1 and 4 | 240 and 120 threads | 171 and 539 calls/s; 79 and 223 beside killed leaders |
| `--iops 100`; `--bandwidth` of 8 files/s | Three mounts | 99 and 8.1. In the 10 s after the leaders' death 139 and 10.1, and 127 across four upgrades of workers |
| A reader beside a writer | 60 threads each; the reader samples 24 open files | **K571:** the reader kept 86% of its rate, and the writer 6%. The time of a thread's other files counted as a pause, which gave it the weight of a paced user. On 80136906 they keep 50 and 26% |
| Two writers | 60 and 15 threads write and sync 512 KiB | 47 and 28 files/s on separate mounts. **On one mount 63 and 16**, in proportion to the threads |
| Paced readers | Eight beside 200 unpaced ones of the same user, then two paused nodes | Their whole pace in each 10 s, on both builds. The longest unpaced call took 15.8 s, and 9.5 s on 80136906 |
| Hedges of reads | 240 threads saturate healthy drives | 1.23 to 1.37 reads of a drive for each call, against 1.11 without a queue. No read failed beside paused or 50 times slower nodes |
| Repair's cap of 60% | One dead drive | At most 58% of any drive in 10 s. The survivors moved 93 to 102 MiB each |
| `repair_bytes_per_second = 1MB` | The same | At most 0.79 MB/s. In the windows with a second, paused node, repair took up to 80% and 1.4 MB/s; segments that lack two columns have no budget |
| Several copies on one node | Ten drives per node, 86% full; the [history check](final-check.md) with 24 faults | No violation and no `ENOSPC`. No node had over 102 MiB of anonymous memory |
| The relay's wait for a handshake | 15 new workers behind 15% loss, blocked leaders, or both | None of 90 files failed, and the slowest took 1.6 s. A new worker has seen no loss yet, so it still took about three false relays, each for under a second |
| Resumed segments | 14 kills and power cuts of one or two nodes, 211 resumptions | 542 files were right without each of six pairs of nodes, and a scrub found no wrong parity. `wrong_parity_is_repaired_when_its_segment_is_resumed` is new, and fails without b93821db |

### Credit for whole segments

On 12 drives of 64 zones, two writers for each shard and one more wrote until `ENOSPC`, and then closed their files. A sixth of the files was deleted, and the fill repeated twice.

| Shards | Faults | Fill | Longest `write`; `close` |
|---|---|---|---|
| 4 | None | 95 to 96% | 17 s; 17 s |
| 8 | None | 95% | 27 s; 22 s |
| 8 | Two nodes restart every 8 s | 93 to 95% | 71 s; 48 s |
| 12 | None | 95 to 96% | **K413:** in the third fill, a `write` still waited after 115 s, with no byte available and 12 empty zones. One run of 80136906 passed, with 40 s; 24 s |
| 4; 8 | One node down | 88%; 87% | **K415:** calls, `close` among them, still waited after 166 s, although 34 MiB or more were available. The same on 80136906 |

No finished fill had a wrong byte or an error other than `ENOSPC` from `write`.
