# K404: a lock of a directory is local to its host

## Found by

A model-run test of the mount.

## Symptom

Two mounts both got an exclusive `flock` of one directory.

## Why no fix is possible

`fuse_dir_operations` has no `flock` and no `lock`, so the kernel calls `locks_lock_file_wait` and sends no request. The mount can neither forward the call nor refuse it.

The only way to make it wait is a conflicting local lock, which the mount would have to hold before the call. Its last request before that is the `OPENDIR` of every listing. So each listing would have to take the directory's lock from all other hosts, and a holder would stop their listings. Without that, both hosts hold a shared lock at all times, and no exclusive one is ever granted: the kernel tells the mount of no waiter, and a non-blocking request leaves no trace.

## Tests

The marked `locks/directory_flock_excludes_other_mounts`.
