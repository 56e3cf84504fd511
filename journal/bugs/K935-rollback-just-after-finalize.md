# K935: a mount that was rolled back just after `upgrade finalize` hung

**Found by** an independent model-run test of upgrades.

**Symptom.** Directly after `finalize`, `upgrade mount` with the binary of 7321e86e exited with 0, and all later calls waited.

**Cause.** `finalize` returned once the map's group had committed the version. The old worker connected to a node that had not received that map, took the mount over, and was then refused.

**Fix.** The command waits until each node that answers has that map. The old worker then cannot connect, and the running one continues.

**Test.** `mounts/rollback_after_finalize_leaves_mount_serving`, with `$SHINGLEFS_PREVIOUS`. It failed in two of four runs without the fix, and in none of six with it.
