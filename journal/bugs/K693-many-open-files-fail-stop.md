# K693: many `O_RDWR` files failed a stop or an upgrade

## Found by

An independent test of limits.

## Symptom

With 12,000 written files open in one process, a stop failed after 20 s on a healthy cluster.

## Cause

Each such file may have stores. Its write-back opens it, and so first looks for a write lease. That listed all descriptors of the opener, and then read `/proc/locks`, for each file.

## Fix

While 64 write-backs run, they skip the descriptors, and share each read of `/proc/locks` that begins after their calls.

That alone was not enough: on a host with a load of 90 to 160, one stop still failed, and one took 13 s. Each write-back needs two threads and several requests.
A worker that is about to end needs no cached page, so with over 128 files it first invalidates them. The stop then took 1.0 s at a load of 100.

## Cost

The rename of a directory keeps the pages, and so still takes about a millisecond for each such file below it.

## Tests

`mounts/many_open_files_fail_mount_stop`.
