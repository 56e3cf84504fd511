# K6: `..` led to the old parent after another mount's move

## Found by

A documented limit, which a model-run test reproduced.

## Symptom

`../marker` was the old parent's file, and `getcwd` failed after a lookup of the old path.

## Cause

The kernel answers both from its dentry, which nothing moved.

## Fix

The kernel checks a directory's permissions before it follows `..`. At that `GETATTR`, the mount checks that the directory still has its name. If not, it asks the shards for the path, and a loopback lookup moves the dentry there. The same happens after a failed lookup of the old name.

## Why it stays open

`getcwd` returns the old path until one of those calls. In `fs/d_path.c`, it joins the names of the dentries under the RCU lock and calls no operation of the filesystem, so a mount can neither delay nor fail it. The dentry would have to move before the other mount's `rename` returns. A host that is cut off cannot learn of the rename, so each rename of a directory would wait without limit for every host that has cached it. `names/getcwd_follows_remote_move.py` shows the case.

A bounded wait was built: each mount checked the names of all its directories every 50 ms, and `rename` waited 1 s before it returned. That passed the scenario, but a host that was cut off still returned the old path 40 s later. It was not kept, because it costs each idle mount a lease or a request for each cached directory.

## Cost

A call that starts at a working directory or descriptor needs the lease on that directory's name, and waits up to 5 s for its parent's shard. After a move, each ancestor's parent is searched once.

## Tests

`names/parent_follows_remote_move.py` and `parent_and_lock_follow_moved_directory`.
