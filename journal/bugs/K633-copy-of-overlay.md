# K633: `tree copy` of an overlay omitted files

**Found by** an independent model-run test of permissions.

**Symptom.** The copy had 4 of 24 entries, and the command exited with 0.

**Cause.** Overlayfs forwards the listing attribute to its top layer, and the command trusted any answer.

**Fix.** The mount refuses that call (K624). The commands also use the attributes only if the descriptor's own device has the type `fuse.shinglefs`, which covers older mounts and overlays in FUSE.

**Cost.** One read of `mountinfo` for each directory on the command line and its ancestors.

**Tests.** `trees/copy_of_overlay_is_complete.py`.
