# K194: calls fail with `ESTALE` beside repeated moves of a directory

## Found by

A model-run test of the clients.

## Symptom

Two mounts kept exchanging two directories between two parents. On the one that also renamed other files, about 1 in 200 calls of `stat` and `opendir` failed with `ESTALE`. About 1 in 50 new descriptors got an `flock` that another descriptor of that mount held on the directory.

## Cause

By the source, the mount's table of directories can differ from the kernel's dentries, because the kernel applies replies in any order. If a lookup then returns a node whose dentry has another parent, `__d_unalias` fails while any rename between directories is in progress, and the kernel repeats the call only once. An alias avoids that, but has its own locks.

## Why it stays open

The kernel reports neither that failure nor where it holds a dentry. An attempt returned an alias whenever a thread looked a directory up again without having used the first reply. In two runs of 30 s, it left one `ESTALE` each, against 21 and 37 without it, and as many repeated locks. It was not kept: `readlink` and an `O_PATH` open also leave a reply unused, so it would invalidate the dentries of directories that nobody has moved.

## Tests

The `K194` scenario, an expected failure, shows the `ESTALE`.
