# K913: a repeated `trash restore` lost the times of directories

## Found by

An independent model-run test of the trash.

## Symptom

After a killed restore and a second one, the directories that the first had brought back had the time of the restore. So did those above a file that was restored before its tree.

## Cause

The fix of [K642](K642-restore-resets-directory-times.md) set the times at the end. They came from entries that had left the trash by then, so only the killed process knew them.

## Fix

A directory returns with its time in one transaction, and records it. A restore into a directory that still has its recorded time keeps it. Any other change ends that, so a restore into a directory that is in use still shows in its time. The final pass is gone.

The ancestors of a restored path take their times from all their removals since the deletion's start, as the path's own tree shows it. If that deletion began over 60 s before it reached the path, they can get a time during it.

Rejected: a restore that never changes a parent's time, because programs that poll a directory would miss it.

This does not cover the remainder of K642, which is the choice of the time.

## Cost

A field in each directory, and in the request, from protocol version 10 on. A later restore into a restored and otherwise unchanged directory changes only its change time. A restore lists each removed ancestor of its path.

## Tests

`trash/repeated_restore_keeps_directory_times` fails without the fix. `restored_directory_keeps_its_time_until_another_change` checks the rule across snapshots.
