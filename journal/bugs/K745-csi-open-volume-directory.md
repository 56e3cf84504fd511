# K745: an existing `/kubernetes` opened all volumes to the host's users

**Found by** an independent model-run test of permissions, as a lead.

**Symptom.** With mode 755 on that directory, any user could change the volumes, whose default mode is 777.

**Cause.** The driver set mode 700 only if it created the directory.

**Fix.** `CreateVolume` gives it the driver's user and mode 700 if it contains only volumes. Otherwise it fails and says what to do, because a `chmod` could lock users out of their own data.

**Cost.** Existing volumes stay open until the next `CreateVolume`.

**Tests.** `check_existing_directories` in `tests/regressions/csi`.
