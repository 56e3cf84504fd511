# K270: conflicts starve commit

## Found by

A model-run test of the mount.

## Symptom

On a healthy cluster, `fsync` fails with ESTALE after 5 s and drops all of the file's writes.

## Cause

After a conflict, a mount asks for the other mounts' changes and repeats its commit. With busy writers of small records, one of their commits fell between each query and the repetition. After 5 s the writes counted as late.

## Fix

A refused update keeps its position in the leader's queue of pending changes. Other mounts' changes of its ranges wait until its mount's next commit, which takes over that position and has the same chunks. So each commit has at most one conflict, unless its mount needs over 1 s to repeat it.

Letting the repetition replace all further changes would have undone writes that were synced after it was issued.

## Cost

A conflict delays the other changes of that range by one query and one commit, and by 1 s if the mount dies or drops its writes.

## Tests

`small_writes_of_other_mounts_do_not_starve_an_overwrite` in the simulator, and the tests of `pending_changes.rs`. `coherence/commit_succeeds_beside_remote_overwrites` shows it only in some runs.
