# K409: a local user could disable the log marks

## Found by

A model-run audit of a4452cf6.

## Symptom

With `/dev/shm/shinglefs-log-marks-0` owned by another user, every restart counted as a reboot. The node logged one warning, and `status` was `healthy`.

## Fix

The marks are below `/run`, where no other user creates names. Without a private tmpfs there, as in many containers, they are in `/dev/shm`: in a directory of this user, with a random suffix if the plain name is taken.
A mark that cannot be opened or written is a fault of the metadata drive in `status`. Another user can still fill `/dev/shm` in that fallback, which `status` then shows.

A `/run` on a disk with the boot id in the mark was rejected without a test. Each log frame would truncate a file there, under the store's lock.

## Tests

`voters/log_marks_resist_other_users` and the tests of `mark_file.rs`.
