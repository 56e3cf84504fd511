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
| SQLite's "malformed" on a mount that was cut off for 39 s | Presumably its name for a read that fails with `EIO` after the lost lock. The database was intact |
| LMDB lost updates with a writable mapping | The check locked another file, and only a lock of the mapped file shows other mounts' stores |
| The rename of a sealed tree gave `EIO` instead of `EROFS` | It came after a killed worker, which had presumably dropped writes below that tree |

Once, `statfs` showed no free space 10 s after 12 MiB had been deleted on a full cluster. A write of 6 MiB then succeeded after 7 s. That was not examined.

## Not checked

Other kernels, an upgrade between two different builds, revoked credentials, fair sharing, and every target of time.
