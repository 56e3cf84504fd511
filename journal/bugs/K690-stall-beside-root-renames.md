# K690: calls stalled after an upgrade beside renames in the root

## Found by

An independent test of worker replacement.

## Symptom

Ranks renamed open files in the mount's root. After an upgrade, renames took up to 26 s, and unrelated calls 10 s.

## Cause

A resent rename held the root's lock. Its `LOOKUP` waited for a lowering of the file's size, because the successor assumed the largest one. That needs the loopback directory, whose name was new, so its lookup waited for the root's lock. Only timeouts ended the cycle.

A test with a predecessor of 7321e86e still stalled for 10 to 20 s after the first two fixes. Kernel stacks showed a third wait: the first `LOOKUP` of an inherited file reads its permissions back through that directory, for up to 5 s.

## Fix

A successor takes over the recorded upper bound of the size, which each release records before the reply that raises it. It also keeps the directory's name while the kernel has it cached.

While the kernel lacks the directory, all requests share one timeout for its lookup, so queued renames do not each wait again. The mount then repeats the permission check itself. That also covers an eviction of the directory.

Deriving the name from the control address would need no record, but any user can read that address.

## Cost

Release 7321e86e records no name. In three upgrades from it, the longest rename took 0.11 to 0.65 s. If the renamed file is open only for reading, its size is not recorded either, and the timeout is 2 s.

## Tests

`mounts/calls_continue_after_upgrade_beside_root_renames`.
