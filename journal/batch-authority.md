# A batch gets its authority from the caller's descriptors

## Problem

The kernel checks no permission for the attributes that carry batches, and a batch names inodes by id. Four bugs had that cause: a token outlived the access (K621), a guessed id linked another container's file (K622), and an overlay forwarded a listing with its mounter's rights (K624) or for one layer only (K633).

## Options

Only the chosen one was built.

| Option | Result |
|---|---|
| Tokens that expire, or end with their process | A process still reads a file after it has lost access. A secret also ends with each worker |
| An `ioctl` that returns a proof of an open handle | It would serve unknown callers, and no overlay forwards it. But each request changes its form, so the commands and mounts of two releases would refuse each other's seals |
| A token is the number of the caller's descriptor | Chosen. No form changes, and the mount keeps no state. It finds the descriptor's node in `/proc`, and looks each source up again |

`st_ino` cannot identify the descriptor's inode, because the kernel caches either the id or its scrambled number. `name_to_handle_at` returns the node id without a request.

## Mounts over entries, and Landlock

A batch removed or read a file that a mount covered. The mount now refuses each name that is the last component of a mount point on this filesystem in the caller's `mountinfo`. Whole paths would be more exact, but a rename between two reads of `/proc` would evade them.

Landlock is invisible in `/proc`, so `no_new_privs` stands for it. That also slows hardened containers that have no Landlock rules: the ordinary calls remove about 160 files a second in one directory with HDD timing, against 25,000 ([tree-commands.md](tree-commands.md)), and a clone becomes a copy.
The same rule for AppArmor and SELinux would have covered almost every container, and no test host has either. They remain a limit.

## Cost

For 4,000 files in one directory, three alternating runs took 0.6 s instead of 0.4 s for `clone`, 0.5 s instead of 0.2 to 0.3 s for `seal`, and 0.3 s for `remove` with both. That compares a debug worker with the release build of 7321e86e on an overloaded host, so it is only a rough bound.

## Test

`permissions/batches_allow_no_more_than_system_calls.py` runs 156 cases as a batch, and as ordinary calls on tmpfs, from a chroot, a read-only bind, a user namespace, an overlay, below mounts and under Landlock. With 7321e86e, only the batch succeeds in 21 of them.
