# K642: `trash restore` reordered the times of directories

## Found by

An independent model-run test that followed the manual.

## Symptom

Each restored directory had the time of the restore, so a job that chose the latest step by time took an older one.

## Cause

The removal of a directory's first entry replaced its modification time, and nothing kept the earlier one.

## Fix

Each entry of the trash has its parent's time before the removal. A restore gives each directory that it has brought back the time of the first entry that the deletion has removed from it. A directory that still existed keeps the time of the restore, since its users must notice the change.

The first version used the first restored entry. An independent test showed that the directory then got the time of its deletion if the restore left out its first removed file. Counting every omitted entry then gave too old a time after a job's temporary file. One now counts only if the next removal found the time that it had set.

Rejected: the latest time of a directory's entries, which is wrong after `utimensat` or a copy; and one time for each directory, which fits only the latest deletion.

One case has no fix. `rm d/model.tmp; rm -r d` makes the same calls as an `rm -r d` that starts with `model.tmp`, and only a guess from the pause between them could tell the two apart. The restore takes the time before the first call, which the directory did have.

## Cost

16 bytes for each entry of the trash. It needs the rules `V8`. An interrupted restore was [K913](K913-repeated-restore-loses-directory-times.md).

## Tests

`trash/trash_restore_resets_directory_times`, `trash/restored_directory_is_not_older_than_its_files` and `trash/restore_keeps_time_of_directory_with_omitted_file`. The marked `trash/restore_keeps_time_of_directory_after_temporary_file` shows the remainder.
