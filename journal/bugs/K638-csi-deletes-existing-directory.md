# K638: `DeleteVolume` deleted a directory that it had not created

**Found by** an independent model-run test of permissions.

**Symptom.** A static volume directly in `/kubernetes` went to the trash. `CreateVolume` also adopted an existing directory.

**Cause.** Only the parent's path was tested.

**Fix.** The driver records each volume as a symbolic link in `/.kubernetes-volumes`, before it creates the directory. A `user.*` attribute was rejected because a pod can remove it, and a `trusted.*` one because the controller lacks `CAP_SYS_ADMIN`. The volumes of 7321e86e have no record, so the first call records each child with a quota.

**Cost.** A static directory that already has a quota at that first call still counts as a volume. One that the old driver creates after it, in a rollback, counts as static.

**Tests.** `check_existing_directories` in `tests/regressions/csi`.
