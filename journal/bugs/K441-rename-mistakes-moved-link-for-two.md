# K441: a rename took one moving link for two

## Found by

The first run of the fault test `upgrades`: one of 241,854 operations was not linearizable. The upgrade played no part; no other scenario runs for ten minutes.

## Symptom

An exchange of two names that never existed together returned 0, and did nothing.

## Cause

The kernel skips a rename whose two lookups return one node, so the mount gives the second another node id, unless the two are links of one file. It tested that with one query of the first name.
Between the lookups, another mount had moved the link to the second name, and before that query a third had moved it back. The file needs a further link.

## Fix

The mount queries both names, and then the change time, which each rename sets. If that still equals the lookup's, the two links existed together.

## Cost

Two more queries when a thread looks up two links of one file without a `GETATTR` in between.

## Tests

The regression scenario had 4 such exchanges in 15 s. Its first version, with one mover in one directory, had none: a query waits for a prepared cross-shard rename, which is what lines up the three steps.
