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

POSIX therefore needs two commits for each file under the lock. With a flush of 4 ms, 128 files take at least 128 x 2 x (2R + 4 ms), which exceeds 2 s from R = 2 ms on.

## Unnamed files

`O_TMPFILE` takes no lock of the directory. `linkat` does, so the mount also names such a file on a `setxattr`, which locks only that file. A file then has three commits, none of which delays another rank.

| Option | Result |
|---|---|
| A directory for each rank | Works without any change, but alters the checkpoint's layout |
| `O_TMPFILE` and `linkat` | One lookup and one commit remain under the lock. It is the package's fallback |
| The directory as an argument of the request | Rejected. An inode id would bypass the permissions of its path |
| The data and the name in one commit | Not built. It needs a new log entry, and saves one of three commits outside the lock |

A real mount sent 18 FUSE requests for each such file, and seven to its shard, of which two are queries of the attributes of a file without a name.
