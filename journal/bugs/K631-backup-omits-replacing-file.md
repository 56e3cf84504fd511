# K631: incremental backups omitted a file that had replaced a directory

## Found by

An independent model-run test of the operator's tools.

## Symptom

A directory became a file during `export --since`. That archive failed to restore the file, the next one deleted the directory, and no later one had the file.

## Cause

The list of a directory's names was omitted if the directory's version was unchanged. That version came from the parent's listing, which is older than the names.

## Fix

A hash of the list is part of the directory's version in the manifest. So the list is written whenever it differs from the one that the restore has applied, whatever the order of the reads.

Two more cases broke the same invariant. A directory that was deleted after its listing was left out, or stored as the file that had replaced it, although its moved entries were stored below it. It is now stored with its listed owner and a private mode. And a socket was listed as a kept name, so a restore kept the file that it had replaced.

Rejected: reading a directory's attributes again after its listing. That costs a request for each directory, and still does not show which names the listing has seen.

## Cost

A manifest of 7321e86e does not show which files were omitted, since any rename can have replaced a directory. So none of its versions matches, and the first export after the upgrade has every file. Its removals still apply.

## Tests

`exports/incremental_restore_loses_replaced_directory` fails on 7321e86e. The seeded `exports/export_chains_converge_after_races` checks the invariant; on 7321e86e, three seeds showed the expanded holes of [K641](K641-import-expands-holes.md), but did not meet this race.
