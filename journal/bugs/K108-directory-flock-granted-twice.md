# K108: two processes on one host held a directory's exclusive `flock`

## Found by

A model-run test of the clients.

## Symptom

After another mount's rename, the lock was granted again under the new name.

## Cause

The lookup of the new name returned an alias, which is another inode to the kernel.

## Fix

If a handle is open at or below the directory, a loopback lookup first moves its dentry to the new parent, and the reply has the same node. That is impossible while the caller holds the parent's lock. It then gets an alias, and the next lookup tries again.

## Cost

Such a caller waits 0.5 s, unless `/proc` shows that it is in a rename.

## Tests

`locks/directory_flock_is_exclusive_after_rename.py` and `parent_and_lock_follow_moved_directory`.
