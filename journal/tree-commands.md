# Tree commands run in the caller's process, and batch only what the kernel serializes

## Problem

With HDD timing, `rm -rf` removed 160 files a second and `cp -a` copied 30. Each call waits for a commit, and the kernel holds the directory's lock meanwhile.
The commands must act with the caller's permissions and need no credentials. The goals are 20,000 removals, 5,000 copies and 200,000 counted files a second.

## Options

Only the chosen ones were built.

| Option | Result |
|---|---|
| Threads with ordinary calls | 64 parallel `rm` reached 4,000 files a second, but one directory stays at 160. It remains the fallback |
| The mount walks the tree, with the writer of `import` | It would repeat the kernel's checks for every entry, and not see bind mounts inside the tree. A source named by inode number would bypass the permissions of its ancestors. So `tree copy` does not share that writer |
| An `ioctl` for each batch | The kernel passes it through a read-only bind mount |
| `setxattr` in the `user` namespace | The kernel checks write permission, but not search permission, and `tar --xattrs` would apply such an attribute from an archive |
| `setxattr` in the `system` namespace, with the directory's inode number in the value | Chosen. The kernel checks the mount's flags, and the mount the caller's credentials. Where it is unsure, it refuses, and the ordinary call decides |

A copy is an `O_TMPFILE`, which takes no directory lock, and a batch links up to 64 complete files. That also makes a run repeatable: no name shows a partial file.

## Measured

Six runs of release builds of 0bc44eeb and a30e630a, on 32 idle cores: 12 nodes of four drives with HDD timing, and 40,000 imported files of 1 to 8 KB, half in one directory and half in 200.

| Command | Files a second |
|---|---|
| `tree usage` | 234,000 to 276,000 |
| `tree remove` | 23,900 and 24,600 |
| `tree copy` | 1,970 and 2,050. **Four runs were stopped after about 70 s (K414)**, without logs. Whether they hung or fell back to one link at a time is unknown |
| `export`, after the copy and so perhaps from caches | 13,600 and 14,300 |
| `import` | 5,700 to 6,900 |

## K414

The guesses were a hang of the mount, or the fallback. It was the fallback: a batch named its directory and files by `st_ino`, which equals the inode id only on shard 0.
The mount refused it, and 20,000 links in one directory then took one commit each. Two of three destinations are on another shard, and `tree remove` had the same bug.
It hid because the fallback is silent and correct, and because the kernel caches the id itself after a lookup, so that batches of subdirectories often worked. The test now watches for the fallback's inotify events.

## Copies inside the mount

With K414 fixed, a copy still took about 25 system calls and 2,000 files a second. Now a batch names up to 800 sources of at most 256 KiB, and the mount copies them itself.
The objection above, that an inode number bypasses the ancestors' permissions, is met by a token: a keyed hash of the inode and the user, which the mount gives only to a caller that the kernel has let reach the file.
The command also sorts 32,768 entries by inode, and not one page, so that its reads have neighbors. The two changes were not measured apart.

Three alternating runs of `scripts/bench-tree` on 32 idle cores, in files a second:

| Build | `copy` | `clone` | `remove` |
|---|---|---|---|
| K414 fixed | 1,920, 1,958, 2,069 | | 20,489, 22,445, 21,884 |
| Copies inside the mount | 5,608, 5,816, 6,065 | 28,222, 29,386, 27,937 | 26,698, 29,896, 29,167 |

The code of `remove` is the same in both rows. In the second, its files have clones. A source on another filesystem still takes the system calls.

## Limits

[batch-authority.md](batch-authority.md) has replaced the keyed token, and treats security modules.
