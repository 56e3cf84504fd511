# K112: a remount uncovered the local directory

## Found by

A model-run test of the operator's tools.

## Symptom

Files that a job saved during an automatic remount went to the host's disk, where the new mount hid them.

## Cause

The dead mount was detached before the new process had connected to the cluster.

## Fix

The new mount starts in a temporary directory, and is moved beneath the dead one, which is then detached. Before Linux 6.5 it covers the dead one instead. Another user than root can do neither, and detaches the dead mount just before mounting.

## Why it stays open

Without root, only `fusermount3` can mount. Its `check_perm` needs `lstat` and `chdir` of the mount point to succeed, which a dead mount refuses, and it has no operation that moves a mount. So the dead mount must go first. The directory below must be writable for that user, who also runs the job, so its mode cannot protect it.

A placeholder was tried, with minimal FUSE servers that root mounted through `fusermount3`: a second mount beneath the real one, which answers only for its root.

| Case | Result |
|---|---|
| No placeholder | `fusermount3` refused to mount over the dead mount, with `ENOTCONN` |
| The placeholder's process survives | A create between the two mounts failed, as it should |
| Both are killed, as when their control group ends | The dead placeholder had to be detached too, and a create went to the local disk |
| `fusermount3 -u` | The placeholder stayed mounted |

So it only narrows the fault, and was not kept. The tests may mount only as root, so nothing was run as another user, and the case has no test.

## Cost

None.

## Tests

The regression scenario of K112.
