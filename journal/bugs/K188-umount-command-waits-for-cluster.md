# K188: `umount` waited for an unreachable cluster

## Found by

A model-run review of the write path.

## Symptom

While the cluster is down, plain `umount` of an idle mount hangs. `umount --no-canonicalize` returns at once.

## Cause

The `umount` of util-linux 2.38.1 first calls `stat` on the mount point. That request for the root's attributes waits for the cluster, like any other.

## Fix

If that request has waited for 1 s, and its caller is named `umount` and has the effective user 0, it gets the root's last attributes. The kernel does not cache that reply, so no other caller sees an old mode or owner.

A mount cannot identify a caller outside its pid namespace. There, `umount` still needs `--no-canonicalize`.

## Settled as a limit of FUSE

The kernel translates the caller's id into the mount's pid namespace (`pid_nr_ns(task_pid(current), fc->pid_ns)`), so that `GETATTR` has the id 0, and is the same as that of any other `stat` by root. Answering all of those with
old attributes would be a wrong answer. A supervisor changes nothing: the namespace is that of the process that has mounted.

## Tests

`mounts/umount_command_succeeds_during_outage`. `mounts/unknown_umount_succeeds_during_outage` is expected to fail.
