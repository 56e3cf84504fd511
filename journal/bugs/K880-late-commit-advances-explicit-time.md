# K880: a late commit advances another mount's explicit time by 1 ns

## Found by

An independent model-run test of the mount.

## Symptom

A mount with a buffered write was paused for over 30 s, and another mount set the modification time. After the late commit, that time was 1 ns higher.

## Cause

The commit keeps the [later explicit time](K184-buffered-write-undoes-utime.md), and advances it to show that the bytes have changed.

## Why it stays open

Since the `utimensat`, other mounts can have read the old bytes together with that time. The commit has three choices. If it keeps the exact time, a tool that compares times, such as `make`, never sees the new bytes. If it is dropped, an accepted write is lost without a conflict. So it makes the smallest change. Only a `utimensat` that waits without limit for a silent mount avoids all three.

## Tests

The marked `times/late_commit_keeps_exact_utime`.
