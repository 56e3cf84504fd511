# K200: a new filesystem accepted revoked credentials

## Found by

A model's review of the fix of [K54](K54-restart-forgets-revocations.md), confirmed on real processes.

## Symptom

After `format --force` on all nodes and a new `create`, credentials that had been revoked were valid again.

## Cause

The revocations were only on the metadata drives, while the authority and its credentials stay in the configuration.

## Fix

`format` reads the revocations of the cluster's metadata drive before it erases it, and writes them to the new log. The first cluster map gets those of its leader,
which has asked half of the nodes. Drives that are new or unreadable have none.

## Cost

`format --force` replays the log of a metadata drive, for at most 60 s. A drive with revocations still `holds data` afterwards.

## Tests

`tests/regressions/run -m K200`.
