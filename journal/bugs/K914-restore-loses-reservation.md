# K914: `trash restore` lost a file's reservation

## Found by

An independent model-run test of the trash.

## Symptom

A restored file no longer had the space that `fallocate` had reserved, and the restore succeeded. A write to that range could then get `ENOSPC`.

## Cause

A deletion released the reserved ranges, and the trash kept only the extents.

## Fix

The trash keeps the ranges, also those over [shared bytes](K902-fallocate-of-clone-reserves-nothing.md), and they hold no space there. A restore holds their space as `fallocate` does. The exception of [K667](K667-restore-takes-reserved-space.md) for a cluster without promises does not apply, since the ranges are one.

If only the data fits, the file returns without them, and the restore names it and exits with 1. Refusing it would leave data in a trash that a full cluster soon reclaims.

The first version decided for each file alone. An independent model-run review showed that a log's empty reservation then kept a later file's data in the trash. A restore of several files now keeps reservations only if all of them and all data fit.

## Cost

A row in the trash for each range, from the rules `V8` on. A file whose reservation does not fit waits 4 s. A tree that does not fit whole loses all its reservations, also those that would fit. That estimate counts shared bytes for each clone, and a deletion of the last seconds may not count as free yet.

## Tests

`trash/restore_keeps_reservation` fails without the fix, and `trash/restore_prefers_data_to_reservations` with its first version. `restore_returns_random_reservations_from_v8_unless_it_drops_them` also checks the snapshots and the rules `V7`, and `restore_returns_the_reservation_of_shared_bytes` the clones.
