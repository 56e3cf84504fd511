# K626: `create_file` made a private file readable

**Found by** an independent model-run test of the user guides.

**Symptom.** A save over a file of mode 600 left mode 644, where `open(path, "wb")` keeps the mode.

**Cause.** The new inode had the default permissions.

**Fix.** After the first link fails with `EEXIST`, and so before the new file has any name, it gets the old file's group, ACL, mode and owner. An ACL inherited from the directory is removed. If the caller may not set the group, the members of both groups change their class. Then the group and others get only the bits that both had, and none if there was an ACL.

**Cost.** A replacement takes a `stat`, a `getxattr` and up to four changes. A new name takes nothing more.

**Tests.** `permissions/create_file_widens_permissions.py`, and `permissions/create_file_keeps_permissions.py`, which draws ACLs and compares four readers before and after saves by three users.
