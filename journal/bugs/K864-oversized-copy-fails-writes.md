# K864: writes fail during a metadata copy that does not fit

**Found by** an independent model-run review of the fix of [K862](K862-oversized-copy-keeps-free-space.md). It is open.

**Symptom.** On ten nodes with 32 zones each, at 60%, `metadata copy` was repeated for a shard that its holders had no zones for. Of about 120 concurrent writes, 3 to 8 got `ENOSPC`, in four of four runs. With 7321e86e, the available space fell to 1 MiB, and no write failed in three runs.

**Cause.** The length of an archive is known only at its end. An attempt binds zones until none is left, and returns them afterwards. Since the fix of K831, it also took the reserve.

**Attempt.** In 56a8a9a4, the first attempt leaves the reserve. It measures the archive, and a second one takes the reserve only if the archive then fits. That costs one more download on a full node.

**Result.** In eight concurrent runs on a busy host, four still had 1 to 3 such errors, and the change was undone. The first attempt can still take all other free zones of three holders. Measuring each archive before its first write should end that, but doubles the downloads of every copy. It has not been built.

**Test.** `recovery/oversized_copy_fails_no_write`, marked.
