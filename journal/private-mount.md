# A detached mount reaches its files through a private mount

## Problem

The mount makes system calls on its own files: to lower a size ([K63](bugs/K63-locked-read-returns-zeros.md)), to wait for the end of an append ([K4](bugs/K4-append-is-split.md)) or of a rename ([K65](bugs/K65-two-mounts-win-one-rename.md)), and to write pages back. After a lazy unmount, or below another mount, no path leads there. A known caller's descriptor in `/proc` reaches only its own file. The rest counted as a limit of FUSE, because a descriptor of the root would keep the mount from being unmounted.

## Options

| Option | Result |
|---|---|
| Hold a clone from `open_tree` while a file is open | Not built. It misses files that are opened after the unmount, directories and FIFOs, and a successor of the worker. Each first open and last close would take the namespace's lock |
| Hold such a clone always | Not built. The connection would never end, and nothing tells the mount that its clone is the last reference |
| **Mount the connection again when a call needs it** | Chosen |

Since Linux 5.15, `fuse_get_tree` returns the existing superblock for a `/dev/fuse` descriptor that is already initialized. So when no path leads to the root, the worker calls `fsopen` and `fsmount`, attaches the result nowhere, and uses `/proc/self/fd/N`. It needs nothing from the supervisor, so an upgraded mount of 7321e86e has it too. An attached mount never takes this path.

| Scenario, with unknown callers | Before | After |
|---|---|---|
| `names/one_rename_of_fifo_succeeds_beside_detached_mount` | 39 of 400 renames had two winners | 0 |
| `coherence/detached_mount_ends_unknown_read_at_size` | 2 of 40 reads were wrong | 0 |
| `appends/append_on_detached_mount_is_whole` | The record was split | It is whole |

## Cost

The private mount keeps the superblock for up to 200 ms after its last use, so a detached mount's process exits that much later.

## What remains

It needs `CAP_SYS_ADMIN` and Linux 5.15. Other mounts keep the way through `/proc`, and its limits. The scenarios of that way disable `fsopen` with a seccomp filter, and the three whose names end in `without_private_mount` are marked.
