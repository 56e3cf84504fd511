# K643: a user's seal made `DeleteVolume` fail for ever

**Found by** an independent model-run test of the connectors.

**Symptom.** Each call failed, after the first had removed the quota and the unsealed files.

**Cause.** `tree remove` cannot remove sealed inodes.

**Fix.** The driver unseals the volume first, and removes its record last.

**Cost.** One more walk of the volume. A volume restored from the trash is unsealed.

**Tests.** `check_existing_directories` in `tests/regressions/csi`.
