# K190: a create that lost a race ignored `fs.protected_regular`

## Found by

A model-run review of the mount.

## Symptom

In a sticky directory, `O_CREAT` opened a file that another user had just created on another mount, although the host's setting forbids that.

## Cause

The kernel skips `may_create_in_sticky` for a file that it takes for new, and the mount checked only the file's mode.

## Fix

The mount applies that rule too. If it cannot read the setting, it returns `ESTALE`, so that the kernel resolves the path again and decides.

## Cost

None.

## Tests

`permissions::concurrent_create_in_sticky_directory_follows_protected_regular`, on a host with the setting, as in `tests/kernel/run-posix`, and a unit test of the rule.
