# ACLs are enforced by the kernel and identified by a digest

## Problem

"One team writes, another reads, nobody else" could not be set on a directory, and a member with umask 022 created directories that the others could not write.
Permissions were exact across mounts, and ACLs had to be too, without a request to the shard for each path component.

## Options

These were compared by reading `fs/fuse/acl.c`, `dir.c` and `fs/posix_acl.c`. Only the chosen one was built.

| Option | Result |
|---|---|
| The mount checks permissions itself, without `default_permissions` | It needs each caller's groups from `/proc`, which an unknown caller lacks |
| The kernel checks, and the mount answers from the last attributes that it reported | A race: one thread drops the kernel's copy and waits for `GETATTR`, while another refills it from the old report. The first then checks the old ACL |
| The kernel checks, and each answer fetches the attributes as `GETATTR` does | Chosen. The kernel ignores a reply that overlaps a drop, so each check sees an ACL at least as new as its start |
| A flag in the attributes, and a cache by inode and change time | A checkpoint directory's change time moves with each create, so each lookup would cost a request |
| A 64-bit hash as the cache's key | A user could compute a collision, and so grant access to another's file on that mount |
| 128 bits of SHA-256 over both ACLs | Chosen. A tree with one inherited ACL costs a mount one request for its files and one for its directories |

The mode stays authoritative for the owner, the mask and the others. So `chmod` rewrites nothing, a new file stores its directory's default ACL unchanged, and all files of a tree have one digest.
The shard applies the umask, because only it knows the default ACL at the time of the create.

An ACL changes through `SetAttributes`, not `SetXattr`: that has the precondition on the owner, and sets the mode in the same entry.

## Cost

- A caller that does not own a path component sends one more FUSE request for it, unless its group bits are 0.
- By the shard's estimate, an inode with an ACL of five entries takes 195 more bytes, and a directory with both twice that.
- The mount's own system calls get `EAGAIN` for an ACL. The kernel then checks the mode and caches nothing; `ENODATA` would be cached for other callers.

## Tests

`acls_match_local_filesystem` compares random calls of five users on two mounts with tmpfs. `copies_keep_acls` runs six programs.
`imports/binary_pax_records_are_read` expected the narrowed mode of a lost ACL, and now expects the ACL itself.
