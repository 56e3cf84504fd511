# Recalled leases

## Problem

Leases only expired: 1 s for directories and 10 ms for files, in two mechanisms. Each rename, rmdir or chmod of a directory that another
mount had just used took a second. No lease could be longer, so absent names and listings were never cached.

## What bounds a silent holder and a new leader

| Option | Result |
|---|---|
| Long leases with recall | A dead mount or a failover stops changes for the lease time |
| Holders reassert after a failover | One idle or dead mount among 1,500 forces the whole wait |
| Record durably what may be leased, for example an inode watermark | A format change, and a checkpoint into an old directory still waits. Not built |
| Long leases that are usable only shortly after a reply that carries all recalls | Chosen. An idle holder costs nothing, and a renewal is a request that the mount would have sent without a cache |

The first version renewed everything for 50 ms. By calculation, 1,500 busy mounts would then send the root's shard up to 42,000 renewals and polls
a second, against a measured limit of 57,000 unbatched lookups. So directories are renewed for 400 ms. No change of a file waits for those.

A mount drops the leases that its own request implies, because a recall to itself would add a round trip to each create. A cancelled
request can still take effect, so its keys stay out of the cache until a later request has fenced it.

## Names in the kernel

| Option | Result |
|---|---|
| TTL 0 | Exact, but one FUSE request per path component. Not built: a cached `stat` already took 170 µs on the loaded test machine |
| TTL 10 ms after 64 lookups in a row, waited out (commit 0379a7f) | The rename of a busy directory took 64 ms. A warm import of pandas, SciPy and SymPy made 37,000 reads in the mount process, against 21,400 before |
| A TTL of up to 150 ms after 16 lookups without a change, and `expire_entry` at a recall | Chosen: 12 ms, and 25,500 reads |

The wrong guess was that a program's directories are either cold or in constant use. An import visits 150 of them, each for a moment.
It now sends about 2,300 shard requests instead of 3,900, but 9,100 `LOOKUP`s instead of 5,100, and was not measurably faster. Its 9,500 `GETATTR`s
of files remain. A kernel TTL for those would make a file's size depend on scheduling, and without one `READDIRPLUS` saves no FUSE request.

## Results

Real mounts with HDD timing, single runs of a development build, on a shared machine. The new build also has a rewritten FUSE layer.

| | 3e4d3d7 | 0379a7f | Alone |
|---|---|---|---|
| Rename a directory that two other mounts have just used | 1.03 s | 10 ms | 11 ms |
| `chmod -R` of 20 directories and 40 files beside a loader | 18.9 s | 0.74 s | 0.68 s |
| Three mounts remove that tree | 20.7 s | 0.75 s | 0.65 s |

## Serial commits of a new file

`tar x` waited for five flushes per file: create, data, commit, `fchown` and `fchmod`. Its `futimens` now starts the data and the commit without
waiting, so they overlap the last two. Three alternating runs gave 20, 20 and 22 files/s before, and 30, 31 and 33 after. One step took 8 to 10 ms
on that machine, of which the modelled flush is 4. Deferring `fchown` and `fchmod` to `close` would leave the same three steps, and weaken their promise.

In simulated time, 64 mounts with eight serial lookups and creates each finish in 68 ms: two flushes per create, and no seek.
Replying to a create before its commit would take a mount's eight serial creates off the checkpoint's path, but a failover could then undo an `O_EXCL`.
The lookup before a create cannot be skipped, because the kernel does not say that a create follows.
