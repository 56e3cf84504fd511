# K334: a closed file without a name still counted toward its quota

## Found by

`imports/resumption_fits_quota`, in a CI run whose three imports took 0.1 s each.

## Symptom

A repeated `import` failed with `EDQUOT` in an empty tree. So did the second of two consecutive `O_TMPFILE` files that each fitted.

## Cause

A file that is written without a link counts until garbage collection deletes it. That runs every 100 ms, and no sooner than 500 ms after the file's creation or unlink. A mount also reported the close up to 200 ms late.

## Fix

The confirmation of a refusal, which waited for [link searches](K75-inexact-quotas.md), also waits while any shard has such a closed file under a quota of the written file, or, for a creation, under one without free inodes. A mount reports the close of such a file at once.

The kernel sends the release after `close` has returned, so a refusal can still overtake that report. Waiting for open files too would close that window, but would delay each `EDQUOT` beside one. That was not tried.

## Failed attempts

A wait for closed files under any quota let one team's temporary files delay each `EDQUOT` of another by 2 s, and an `unlink` behind eight of them by 16 s.

## Cost

An `EDQUOT` can wait up to 2 s, and such a close takes one keep-alive.

## Tests

The simulator's `quota_of_a_closed_unnamed_file_is_available` and `quotas/closed_temporary_file_does_not_count`. Both fail without the fix. `quotas/temporary_files_delay_no_other_quota` fails with that attempt.

## Resolution

A refusal first waited 400 ms beside an open file without a name, which a slower release could overtake. But the kernel queues the `RELEASE` before `close` returns. So the shards now ask each mount that holds such a file under the quota.
It passes the request barrier, and then confirms the handle or reports its close. The refusal waits for either, or for the end of that session.

The kernel withholds a release during the handle's readahead, for which the mount waits up to 1 s. A detached mount has no barrier, and still waits 400 ms. A mount without range leases receives the question with its next keep-alive, within 3 s.

Tests: the simulator's `write_waits_for_a_close_that_it_has_overtaken` and `refusal_waits_until_other_mount_has_checked_its_unnamed_file`.
