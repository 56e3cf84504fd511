# K690: calls stalled after an upgrade beside renames in the root

## Found by

An independent test of worker replacement.

## Symptom

Ranks renamed open files in the mount's root. After an upgrade, renames took up to 26 s, and unrelated calls 10 s.

## Cause

A resent rename held the root's lock. Its `LOOKUP` waited for a lowering of the file's size, because the successor assumed the largest one. That needs the loopback directory, whose name was new, so its lookup waited for the root's lock. Only timeouts ended the cycle.

## Fix

Both edges are gone. A successor takes over the recorded upper bound of the size, which each release records before the reply that raises it. It also keeps the directory's name while the kernel has it cached.

Deriving the name from the control address would need no record, but any user can read that address.

## Cost

None. Release 7321e86e records no name, so the one upgrade from it can still stall beside the rename of a file in the root that is open only for reading.

## Tests

`mounts/calls_continue_after_upgrade_beside_root_renames`.
