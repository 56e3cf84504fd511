# K688: an upgrade with a binary on that mount hung it

## Found by

An independent test of worker replacement.

## Symptom

The old worker was killed, and the new one waited for a page of its own executable. With a cached binary, the next replacement hung instead.

## Cause

The supervisor ran any executable, and keeps it for later replacements.

## Fix

`upgrade mount` sends a sealed copy in memory if its binary is on any FUSE filesystem, because two mounts could also hold each other's. That works with a supervisor of 7321e86e. A new supervisor refuses a binary on its own device, which the command of that release would send.

Copying every binary was rejected: the copy has no file capabilities, and `/proc` no longer shows its path.

## Cost

The size of the binary in memory. An overlay on top of the mount is not recognized.

## Tests

`mounts/upgrade_from_own_mount_keeps_serving`.
