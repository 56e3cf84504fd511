# K183: user id 0 stood for capabilities

## Found by

A model-run test of the mount.

## Symptom

Root without capabilities kept a setuid bit in `fallocate` and a setgid bit in `chown`, and listed `trusted.*` names. Another user with the capabilities could do none of that.

## Cause

The mount tested for user id 0, not for `CAP_FSETID` or `CAP_SYS_ADMIN`.

## Fix

It reads the capabilities from `/proc`. Before an unprivileged `fallocate` of a setuid or setgid file, the kernel sends an empty `SETATTR`, so that call is right for an unknown caller too. The first version took every empty `SETATTR` for that, so an earlier `chown` without ids made root clear the bit.

## Why it stays open

An unknown caller with user id 0 still lists `trusted.*` names, but cannot read their values. `vfs_listxattr` checks no capability, `LISTXATTR` has only a size and the caller's ids, and its thread id is 0.
So callers with and without `CAP_SYS_ADMIN` send the same request. Hiding the names from both would silently remove those attributes from root's backups.

## Cost

Five reads of `/proc` for each `fallocate` and `chown`, and for a listing that has such a name.

## Tests

The `K183` scenarios, of which `unknown_root_lists_trusted_names` is expected to fail.
