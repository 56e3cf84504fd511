# POSIX conformance across mounts

## Problem

pjdfstest and fsx use one mount, and both passed on their first run. Every defect below needed two
mounts or two threads, and lay in how the kernel caches FUSE replies. All numbers are from Linux 7.3
with full preemption, on 32 shared cores at a load average of 120 to 280, with a development build.
The load widened the race windows, and makes the times useless as benchmarks.

## Tailing readers saw zeros

The kernel pads a file's last cached page with zeros. When a reply reports a larger size, it raises
the size first and drops the page afterwards, and a read in between returns the padding as data.
One writer appended 137 bytes per `fsync` for 12 s, with four readers on another mount and one on its own.

| Option | Result |
|---|---|
| Rely on the kernel | 145 reads with zeros in 2,490 appends; all five readers were affected. |
| Direct I/O for every reader | Not built. Exact, but 4 KiB reads are 10 to 30 times slower (`fuse-caching.md`). |
| Direct I/O if the file has a writer | Not built. Misses a writer that opens after the reader, as TensorBoard's does. |
| Drop the page, then reply | Not run alone. The invalidation makes the kernel ignore the reply's size, so the read ends early. |
| The same, and store the last byte, which raises the size | No zeros in 1,890 appends, but one read ended before a size that `fstat` had returned. |
| The same, and other replies also store until one store is done (chosen) | Neither in 1,307 appends. |

A reader that is preempted between taking the page and reading the size, for the whole invalidation,
could still see padding. It was not observed. `growing-files.md` has the design that replaced this one.

## ESTALE for a directory that another mount had moved

Found by the property test. The kernel moves a cached directory dentry only if it can take the
mount's rename mutex without waiting. Renaming such a directory therefore failed every time, because
the caller holds that mutex itself.

- Invalidating the old name needs its parent's lock, which that caller may hold: a deadlock.
- A new generation number marks the old inode bad, so processes inside it get `EIO`.
- A new node id for the same inode works (chosen). fuser sends one number as node id and `st_ino`,
  so an alias's attributes are never cached and `stat` gets the true number from `GETATTR`.

Commit 8686bfd puts the alias number in 8 bits of the inode id. That needs no table to decode, but
allows 255 aliases, and it lets the kernel cache both nodes although a change through one does not
invalidate the other. The chosen version uses a table and caches neither.

## A renamed directory kept its old lease

Found by the property test, as `ENOENT` instead of `ENOTDIR`. The first guess, a failed invalidation,
was wrong. A rename moves the dentry with its remaining TTL, but the lease covered the old name. Another
mount could change the new name at once, and this one resolved it for up to a second more, against P2.
Expiring the dentry needs the parent's lock, which the rename holds, and `FUSE_NOTIFY_INC_EPOCH` needs
Linux 6.16. So the mount leases the new name before it replies, for one more RPC.

## Gaps closed by reading the code

- **Open during rename-over.** A replaced file is kept for 500 ms, and the kernel retries a path once
  after `ESTALE`, so two stalls could fail an open. A longer grace only moves the limit and delays
  the release of space. Now the lookups of a thread that got `ESTALE` hold their file open. The test
  pauses a mount six times; it was not run against the old code.
- **Directory rename** commits buffered writes: Orbax publishes a checkpoint this way, with no `fsync`.
  `fuse-gaps.md` limits it to the files below the directory.
- **`utimensat` after stores to a mapping** writes the pages back first. Otherwise their write-back
  would replace the time.
- **`O_TMPFILE`** creates an orphan with a mode bit that permits its first link.
- **No `READDIRPLUS`.** File attributes and names have a TTL of zero, so the kernel would discard what
  it returns and send each `LOOKUP` anyway. It can pay only together with leases on files.

## Test programs

- fsx alone never ran the cleaner: 10,000 operations overwrote whole segments, and 0 bytes were
  relocated. `run-fsx` first fills the cluster, and fails unless the cleaner copied data.
- One fsx process made 120 to 140 operations a second under this load, so a million are divided
  among ten processes.
- pjdfstest's 13 read-only cases failed because `mount -o remount` calls `mount.fuse3`, which tries to
  start a new mount. They pass with `mount --internal-only`.
- All twelve real programs passed on their first run. The slowest against a local disk were those
  that create many small files or take many locks: tar 22 s, git 63 s, rsync 27 s and SQLite 22 s,
  against 0.06, 1.1, 0.3 and 0.2 s, which were measured at a lower load.

## A million fsx operations

`tests/posix/run-fsx 1000000 40` passed in 1,410 s: 40 processes of 25,000 operations each, with mmap on. The cleaner relocated 7.5 GB
meanwhile, and fsck was clean. The build was from shortly before `586353d`. An earlier attempt with ten processes was interrupted before its end, without a failure.

After the file leases and the new handling of growing files, `run-fsx 1000000 50` passed on af2fe0a in 1,136 s. The cleaner
relocated 9.6 GB, and fsck was clean. pjdfstest and the tests of `--test posix` passed on the same commit.
