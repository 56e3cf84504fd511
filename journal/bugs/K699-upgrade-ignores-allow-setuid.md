# K699: an upgrade ignored `allow_setuid`

## Found by

An independent test of worker replacement.

## Symptom

After `allow_setuid = false`, an upgrade succeeded, and the mount still lacked `nosuid`.

## Cause

That setting is a flag of the mount, which only `mount` applies.

## Fix

A new worker compares the setting with the flags of its mount point, and fails the upgrade with a message that names it. The replacement of a dead worker does not check, because that would end the mount.

A remount was rejected. Bind mounts in containers have their own flags, so it would succeed and leave those unprotected.

## Cost

A mount whose `nosuid` flag an administrator has changed needs the matching setting before an upgrade.

## Tests

`mounts/upgrade_applies_allow_setuid`.
