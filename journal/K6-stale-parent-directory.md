# K6: `..` led to the old parent after another mount's move

## Found by

A documented limit, which a model-run test reproduced.

## Symptom

`../marker` was the old parent's file, and `getcwd` failed after a lookup of the old path.

## Cause

The kernel answers both from its dentry, which nothing moved.

## Fix

The kernel checks a directory's permissions before it follows `..`. At that `GETATTR`, the mount checks that the directory still has its name. If not, it asks the shards for the path, and a loopback lookup moves the dentry there. The same happens after a failed lookup of the old name.

`getcwd` sends no request, so it returns the old path until one of those calls. The mount cannot know which of its directories are working directories, and would have to poll them all. `K6_getcwd_returns_old_path.py` shows that.

## Cost

A call that starts at a working directory or descriptor needs the lease on that directory's name, and waits up to 5 s for its parent's shard. After a move, each ancestor's parent is searched once.

## Tests

`K6_stale_parent_directory.py` and `parent_and_lock_follow_moved_directory`.
