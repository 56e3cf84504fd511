# K911: `create_file` published a truncated NumPy array

**Found by** an independent model-run test of the connectors.

**Symptom.** At a quota, `numpy.save` in a `create_file` block returned, and the old file was replaced by one without its last block.

**Cause.** NumPy writes through a duplicate of `fileno()` with C's `fwrite`, and ignores the result of `fclose`. The stream never sees that error. A plain file has the same loss, but `create_file` promises more.

**Fix.** NumPy then seeks the stream to the offset that it believes to have reached. If any seek after `fileno()` ends beyond the final size, the block fails with `EIO`. A first version kept only the last seek, and a review passed it with a `seek(0)` for a header. The original errno is not available. A stream without `fileno()` would have avoided the case, but `FileSystemWriter` calls it for `fsync`.

**Cost.** A program that calls `fileno()`, seeks beyond the end and writes nothing there now fails.

**Test.** `names/create_file_publishes_truncated_array`.
