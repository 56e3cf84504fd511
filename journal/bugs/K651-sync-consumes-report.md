# K651: `sync` consumed the report of a dropped write, and large clones overflowed a reply

## Found by

A model-run review against the kernel's source.

## Symptom

By reading: on a kernel that sends `SYNCFS`, any user's `sync` took the one report of a dropped write, and discarded it. And an older kernel got 4 GiB - 1 for a larger clone, so the rest of the file was copied instead of shared.

## Cause

`SYNCFS` used the flush of an unmount, which marks each drop as reported. The length of a clone had no bound.

## Fix

`SYNCFS` fails without marking the drop. One request clones at most 4 GiB less 1 MiB.

## Cost

`syncfs` keeps failing until a call on the file has reported the drop.

## Tests

`rename_of_large_tree_fails_only_for_its_own_incomplete_file` in the simulator checks the first part in the client. Neither symptom was reproduced: the test host's kernel sent no `SYNCFS`, and has the wider reply. No test covers the bound.
