# K65: two mounts both won one rename

## Found by

A model-run test of the mount.

## Symptom

Both renames succeeded in a tenth of the races, given a hard link, a FIFO or a poller of the target.

## Cause

The kernel reports success without a request if both of its lookups return one node. The mount kept one location for each inode, which other threads replaced. It could not tell a rename from a later call, so it spared hard links and FIFOs the alias.

## Fix

Without [TTLs](K5-old-directory-name-resolves.md), a `GETATTR` of the parent precedes every lookup, except the second of a rename. So the mount records each thread's lookups since its last `GETATTR`, and returns an alias only inside a rename, for any kind of file.

Callers outside its pid namespace have no thread id. But a rename holds its source directory's lock. So before such a caller gets an inode under a new name, a loopback lookup passes through the lock of the old name's directory. If that does not end in time, the reply is an alias. If the mount cannot reach that directory, because it is detached and can create no [private mount](../private-mount.md), or the directory has moved, the reply is an alias for 5 s after the lookup of the old name.

## Why it stays open

In an unreachable directory, an unknown caller still gets the node of a FIFO or socket, and of a name whose open has just failed with `ESTALE`. The second lookup of its rename is the same request as that of an `open`. With an alias, that open would get a second pipe, because the kernel opens a FIFO without a request, or would fail again. `names/one_rename_of_fifo_succeeds_without_private_mount.py` shows the case.

## Cost

For such callers, a rename or removal of a file that another mount has just moved can wait 100 ms; that of a FIFO or socket 0.5 s.

## Tests

The `K65_*.py` scenarios, and `concurrent_renames_of_hard_link_have_one_winner`, which includes a mount in its own pid namespace. The fault test's model no longer accepts two winners.
