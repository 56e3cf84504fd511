# K624: an overlay listed a private directory

**Found by** an independent model-run test of permissions.

**Symptom.** Any user read `system.shinglefs.list.0` of a directory of mode 700 through an overlayfs.

**Cause.** Overlayfs forwards the call with its mounter's ids, which the mount checked.

**Fix.** The ids of the request must be the thread's own, and the thread must have a descriptor of that directory on shinglefs itself.

**Cost.** About eight reads of `/proc` for each page. Unknown callers use `readdir` and `stat`.

**Tests.** `permissions/overlay_hides_private_names.py`, `permissions/batches_allow_no_more_than_system_calls.py`.
