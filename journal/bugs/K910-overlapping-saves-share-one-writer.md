# K910: overlapping saves on one `CheckpointWriter` destroyed the checkpoint

**Found by** an independent model-run test of the connectors.

**Symptom.** Two threads saved with one writer, as calls of `async_save` can. The earlier save returned success, and the directory did not load.

**Cause.** The later save removes the unpublished files of the earlier one, which must then fail. The writer had one field for the id of its save, so the earlier save compared the lock file with the later one's id.

**Fix.** The writer keeps an id for each thread. It also assigns the template of the permissions once, so that a concurrent save never reads a cleared one.

**Test.** `names/overlapping_saves_share_one_writer`. It needs PyTorch, and ran with 2.16.
