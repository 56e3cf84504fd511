# K611: after two replacements, stored zeros were dropped

## Found by

An independent test of worker replacement.

## Symptom

A mapping outlasted an upgrade and its rollback. Each zero that was stored afterwards was lost, and `msync` gave `ESTALE`.

## Cause

The worker took its record out of the state before it computed the next one, which so lacked the inherited bounds. The third worker then took all fills for padding. The tests of [K481](../mount-supervisor.md#what-failed) had one replacement.

## Fix

The record is computed from the whole state, which keeps the inherited stable size too. A record that 7321e86e has written in this way is repaired from its lower bound, which was right.
A file's record is now also continued if only read-only handles are left.

## Cost

None. A rollback to 7321e86e followed by a second replacement of that release still has the bug.

## Tests

`mounts/second_upgrade_keeps_stored_zeros`. `restored_state_gives_the_same_record` checks that a replacement after any random history changes no record. The byte model under worker kills now has upgrades and kills in a row.
