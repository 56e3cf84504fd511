# K933: the rename of a directory can detach the mounts below it

**Found by** an independent model-run test of the guards. It is open.

**Symptom.** One process renames a directory while six call `stat` on its names. After 3 to 186 renames on a busy host, a file that `/dev/null` masked below it is readable, and a read-only bind is gone.

**Cause.** The kernel revalidates a name without a lock. If the answer is `ENOENT`, it invalidates that dentry and detaches all mounts below it, also if the rename has moved the dentry meanwhile.

**Attempt.** A `RENAME` holds its parent's lock, so each `LOOKUP` of its source that overlaps it is a revalidation. The mount answered those with the old node. The script still failed, after 96, 122 and 234 renames, and the change was removed.

**Why it stays.** A thread that has found the dentry can send its request after the reply to `RENAME`. That request equals the lookup of a name without a dentry, for which the old node would move the directory back. The only errors that invalidate nothing, `ENOMEM` and `EINTR`, reach the caller. A rename or removal on another mount detaches the mounts too, as on NFS. So a mount below a directory that a user may rename is no boundary for that user.

**Test.** `names/renamed_directory_keeps_its_mounts`, marked.
