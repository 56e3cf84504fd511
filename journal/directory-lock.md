# The time under the kernel's directory lock

## Problem

A host's kernel holds a directory's lock for each create and each rename, lookups included. A rank's file held it for five requests, two of which are commits with a further round trip each.
`many-files` has 128 files for each host, so its time is 128 times that: 16 s on the full topology.

Times are virtual, from `shinglefs-sim main-job --background-mounts 0 --round-trip-ms R`, with `--files-per-rank 16` for `many-files`. They are those of the second checkpoint, on 4 mounts.

## Predicted lookups

| Option | Result |
|---|---|
| Answer `ENOENT` if `/proc` shows `O_CREAT` or a rename, and let the mutation decide | Rejected. A symbolic link can make an earlier component of that call's path have the same name. Unknown callers gain nothing |
| Lease the whole listing, and push each new name | Rejected. Each create would wait for all 64 mounts, so messages grow with the square of their number |
| Lease ranges of names, as for bytes | Not built. Entries are ordered by hash, so the leader would need a second index. It also fails for names that end in the rank |
| Prefetch by separate lookups | Rejected. The leader's load stays, and on the full topology the round trip rose with the packet rate |
| Lease predicted names with the reply to an earlier mutation | Chosen. They are ordinary leases, so a wrong prediction cannot give a wrong answer |

A file's attributes are leased with its commit only if a rename is predicted and no other mount writes it. Otherwise each commit to a shared file would recall them.

| | R | Before | After |
|---|---|---|---|
| `many-files` | 2 ms | 3.51 s | 3.07 s |
| | 10 ms | 10.38 s | 6.79 s |
| `standard` | 2 ms | 0.575 s | 0.550 s |
| | 10 ms | 0.695 s | 0.640 s |
| Lookups for each file of `many-files`, the path's included | 2 ms | 3.2 | 0.33 |

The simulator's names differ between checkpoints, so its `standard` gains only the two lookups of the rename. A mount's first `standard` gains nothing, because it has seen no rename.
At 2 ms, the gain is half of three round trips. The probable cause, not traced, is that a commit which arrives during a flush of the log waits for its end.

A real mount sent 34 FUSE requests for each file below three directories, before and after. The first version counted a renewal from its request, so it had ended when a commit took over 50 ms:
an unoptimized build on an overloaded host still sent 1.3 to 1.9 lookups for each file. After a mutation of over 10 ms, the leader now confirms its leadership again and returns that delay, which the mount adds.

The stripe grant stays. It is outside the lock, where each of eight ranks waits for seven others anyway, and a grant needs the size of the data.

## Why no name is delegated

A delegation would let a create return before its commit, and halve the time under the lock. A failover is no obstacle: an earlier commit can log the delegation, so that the next leader honors it.
The obstacle is a holder that is cut off. Let mount A hold the delegation of a name, and consider two runs. In the first, A answers an `O_EXCL` create and is cut off before its request leaves. In the second, it is cut off without a create.
The shard receives the same messages in both. When mount B then creates that name with `O_EXCL`, the shard has three choices:

| Choice | Consequence |
|---|---|
| It succeeds after a timeout | Two winners in the first run. A's process may already have acted on its claim |
| It fails with `EEXIST` | A file that nobody has created, in the second run |
| It waits for A | A dead mount blocks that name, the listing and the removal of the directory for ever |

So an exact `O_EXCL` needs a message to survive before the call returns, and tolerating two failures makes that a commit. Creates without `O_EXCL` could be buffered as writes are. That was not built:
the benchmark and `tempfile` use the flag, and a dead mount would delay every listing of the directory for 30 s.

The conclusion drawn from that, that POSIX needs two commits for each file under the lock, was wrong. The proof says that `open` must wait for a commit, and not that it must hold the lock meanwhile.

## The create's commit outside the lock

After the reply to `CREATE`, the kernel releases the directory's lock and checks the new file's permissions in `may_open`. Attributes without a TTL make that a `GETATTR`, whose error `open` returns.
So the mount answers `CREATE` at once, sends the same mutation as before, and holds that `GETATTR` until the commit. Nothing is delegated, and the shard decides `O_EXCL` as before, also across a failover.

| Question | Rejected | Chosen |
|---|---|---|
| The node id, which is the inode id | A table from nodes to inodes: 45 conversions, and the records of a takeover. Ids derived from the session: the low 32 bits of `st_ino` would collide | One log entry reserves 64 ids, in the background. The shard keeps no record of them |
| An `open` without `O_EXCL` loses a race | Pointing the node at the winner's file, which may have a node already | `ESTALE`, on which the kernel resolves the path again. It does so once, so a thread that has had any `ESTALE` in 30 s creates under the lock |
| The file belongs on another shard | Ignoring the placement, which would fill the shard of a large directory | The shard refuses, and the mount uses no ids there until a file stays |
| The worker dies before the commit | | A record makes the successor answer `EIO`, as for any resent mutation. An upgrade waits for the commit |
| The predicted names arrived with the first create's reply, which is now too late | Waiting for that reply | A series that starts is looked up beside the first create |
| When to do it | Only after contention was seen: the first create of a checkpoint has no such evidence | Always |

The kernel's NFS server can create without `may_open`, but the mount refuses exports. The scenario `creates_wait_outside_directory_lock` would show a kernel that omits the `GETATTR`.

The costs: inotify reports a create before its commit, and also one that fails. A loser without `O_EXCL` resolves its path twice. After a failover, a file with an earlier reserved id is deleted only once all sessions have reported.
The benchmark derived a create's wait for the lock from the order of the ranks' ends, which no longer shows it.

## The convoy

That alone left `many-files` at 2.3 s, although 128 renames hold the lock for 1.54 s. The lock is granted in order of arrival, and a create still takes it briefly. So each rank's next create waited behind the other seven renames,
all eight then wrote together, and the lock was unused for 50 ms of each round. The mount cannot reorder the kernel's queue, but it can keep it short: the `close` before a predicted rename waits until the previous one's rename has begun.

| | R | Before | Early creates | Also turns |
|---|---|---|---|---|
| `many-files`, second to fourth checkpoint | 2 ms | 3.06 to 3.09 s | 2.20, 2.39 s | 1.61 to 1.65 s |
| | 10 ms | 6.79 s | 4.64, 4.77 s | Not run |
| `standard`: last create; whole | 2 ms | 99 ms; 0.54 to 0.58 s | 34 ms; 0.54, 0.55 s | 34 ms; 0.53 to 0.55 s |

`standard` gains nothing on four mounts, because the first rank already keeps the drives busy. A commit takes 12 ms here: two round trips, a flush, and the wait for the flush in progress.

On real processes, 5397f415 and e8166f2a ran alternately on 32 idle cores, three times each: `model-small` at scale 256, 26% full and not aged, with readers and churn, `--round-trip-ms 2`, and four checkpoints of each shape 3 s apart.
A time limit cut off three of the 12 `jobs` checkpoints of the old build.

| Range of all checkpoints | Before | After | Target |
|---|---|---|---|
| `standard` | 0.59 to 0.66 s | 0.60 to 0.70 s | 0.75 s |
| Its creates | 0.13 s | 0.04 s | |
| `many-files` | 3.71 to 3.96 s | 2.25 to 2.55 s | 2 s, missed |
| `jobs` | 2.77 to 3.27 s | 2.70 to 3.15 s | 2.5 s, missed |

The creates of `jobs` end at 0.09 s, so its time is that of the drives. With readers and churn, the simulator's `many-files` takes 1.84 to 2.06 s.

The rename's commit stays under the lock, so `many-files` needs 128 commits in series, and misses 2 s once one takes over 15 ms. The kernel sends no request after a rename's lock.
An `ESTALE` would make it drop the lock and come back, but its second resolution of the path can fail although the rename has taken effect. That is a wrong answer, so it was not built.

## Unnamed files

`O_TMPFILE` takes no lock of the directory. `linkat` does, so the mount also names such a file on a `setxattr`, which locks only that file. A file then has three commits, none of which delays another rank.

| Option | Result |
|---|---|
| A directory for each rank | Works without any change, but alters the checkpoint's layout |
| `O_TMPFILE` and `linkat` | One lookup and one commit remain under the lock. It is the package's fallback |
| The directory as an argument of the request | Rejected. An inode id would bypass the permissions of its path |
| The data and the name in one commit | Not built. It needs a new log entry, and saves one of three commits outside the lock |

A real mount sent 18 FUSE requests for each such file, and seven to its shard, of which two are queries of the attributes of a file without a name.
