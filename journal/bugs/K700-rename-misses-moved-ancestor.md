# K700: `rename` gives false errors after an ancestor's remote move

## Found by

An independent model-run test of mounts.

## Symptom

With the working directory `old/job/work`, another mount moved `job` out of `old`. Renames of `old` and onto it then kept giving `EINVAL` and `ENOTEMPTY`.

## Cause

`attach_node` checked the location of a directory, but not those of its ancestors. The kernel refuses the rename by its own dentries.

## Fix

The kernel finds the common ancestor before it looks either name up, so the last request in time is the `GETATTR` of the directory at which a path starts. There the mount lists the ancestors whose names no lease confirms. If there are any, and the caller is in a `rename` or is unknown, it moves each to its present location.

Doing that for every caller was rejected: each relative path would renew a lease for each ancestor, and wait for the ancestors' shards.

## Cost

One search of the lease cache for each ancestor. Without those leases, a `GETATTR` of a working directory reads `/proc/TID/syscall`. A `rename`, and any call of an unknown caller, then looks the ancestors up, and waits up to 5 s for their shards.

## Tests

`names/rename_follows_moved_ancestor`, with a known and an unknown caller.
