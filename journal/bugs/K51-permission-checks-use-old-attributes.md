# K51: permission checks used an old mode, owner or group

## Found by

A model-run test of the mount.

## Symptom

Users opened files of mode 600 and read in directories of mode 700 after another mount's `chmod`. A former owner deleted a file in a sticky directory, and `fchmod` set the setgid bit for a foreign group.

## Cause

The kernel requests the attributes before a check, but ignores a reply that overlaps a write, a notification or another reply. For a change through a descriptor it requests none.

## Fix

A reply with changed permissions waits until a loopback `statx` has read them back from the kernel. A continuous writer defeats every such reply, so the mount then also sends itself an empty `SETATTR`, which takes the inode's lock and is applied unconditionally. This needs no credentials, so it works in any pid namespace, and for `access`, `execve` and FIFOs. If it takes over 5 s, the mount repeats the checks of opens, changes and extended attributes itself.

The mount also checks a `SETATTR` itself if the inode's permissions differ from the kernel's. A change of mode, owner or group names the permissions that were checked, and the shard refuses it if they have changed. Groups and capabilities come from `/proc`. For an unknown caller, the mount assumes only what the kernel's approval proves.

## Failed attempts

Without `default_permissions` the mount would need every caller's groups, which it cannot read from its own pid namespace. Reading a directory back during its first lookup waited for that same lookup, so only a revalidation and `GETATTR` do it.

## Why it stays open

One false refusal remains. `fuse_do_setattr` calls `setattr_prepare` before any request, so a new owner's `fchmod` is checked against the cached owner. Two fixes were built, and each passed the scenario:

| Attempt | Result on Linux 7.3 |
|---|---|
| Mount without `default_permissions`, which skips that check | Another user opened root's FIFO of mode 600. Such an open sends no request that the mount could refuse |
| Each mount refreshes all its nodes every 50 ms, and `chown` waits 1 s before it returns | A host that was cut off still returned `EPERM` 40 s later |

That host cannot learn the new owner, and its kernel asks nothing that could wait. So only a `chown` that waits without limit for every host would be right.

## Cost

The first call after a remote change waits for a loopback call. A change of times first reads the attributes, which is an RPC unless they are leased.

## Tests

The `K51_*.py` scenarios, of which one shows that refusal, `permissions::*` in the POSIX tests, and `preconditions` in the shard's tests.
