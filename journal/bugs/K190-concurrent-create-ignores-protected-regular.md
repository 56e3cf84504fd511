# K190: an open that `fs.protected_regular` refused had truncated the file

## Found by

A model-run review of the mount.

## Symptom

In a sticky directory, `O_CREAT` with `O_TRUNC` failed with `EACCES` for a file that another user had just linked there on another mount, but emptied that file.

## Cause

The kernel calls `may_create_in_sticky` only after the reply to `CREATE`. A create that had lost a race checked only the file's mode before it truncated.

## Fix

The mount applies that rule first. If it cannot read the setting, it returns `ESTALE`, so that the kernel resolves the path again and decides.

## Cost

None.

## Tests

`permissions::concurrent_create_in_sticky_directory_follows_protected_regular`, on a host with the setting, as in `tests/kernel/run-posix`, and a unit test of the rule.
