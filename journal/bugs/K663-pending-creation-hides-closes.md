# Creates at an inode quota deadlock

## Found by

An independent model-run test of the operator's tools.

## Symptom

Four threads that opened and closed `O_TMPFILE` files at an inode quota hung, and so did creates on other mounts.

## Cause

A keep-alive was complete only below the oldest pending handle. A creation that waited for the confirmation of its quota so hid the closes of all later files, for which that confirmation waited.

## Fix

A keep-alive also lists the resolved handles above that one. The leader keeps each handle's sequence number, not only an inode's latest, since a pending lookup may open a file that a later
handle has closed. A mount now also answers each `CheckHandle`, after it has reported its closes.

A new pending handle for each retry was rejected: the cycle would then last until the confirmation's timeout of 4 s.

## Cost

The new field needs protocol version 10. Under version 9 the answer ends the hang, but such a creation can get `EDQUOT` for a file that has just been closed.

## Tests

`quotas/create_at_inode_quota_hangs`, `waits::creation_that_waits_for_its_quota_hides_no_later_close`, and the unit tests of both handle tables.
