# K931: `chroot` hid covering mounts from batches

**Found by** an independent model-run test of the guards.

**Symptom.** A container's process opened a directory and called `chroot` on a subdirectory. A batch then copied a file that `/dev/null` masked, and removed one below a read-only bind.

**Cause.** The covered names came from the caller's `mountinfo`, which omits the mounts outside its root directory. A descriptor from another mount namespace had the same effect.

**Fix.** Each directory of a listing or a batch needs a descriptor whose mount is in that table, which then also has all mounts over its entries. The mount holds that file open while it reads the table, so the mount id cannot be reused.

**Cost.** A process whose root directory is inside a mount, and not a bind of its own, gets no batches, and `tree` uses the ordinary calls. Each source directory costs one more read of `mountinfo`. `seal` has no ordinary call to fall back on, so the owner of a file can still seal it below a hidden mount.

**Test.** `permissions/chroot_hides_no_covering_mount`.
