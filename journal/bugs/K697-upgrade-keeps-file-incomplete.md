# K697: an upgrade made a repaired file unpublishable

## Found by

An independent test of worker replacement.

## Symptom

Another mount had rewritten a file with dropped writes. After an upgrade, the rename of its directory failed for good.

## Cause

Only a change after the drop's data version replaces the dropped bytes. That version was not recorded, and the successor used the current one.

## Fix

A new kind of record has the version. It is at least that of the worker's own latest commit, which a successor would take for another mount's rewrite.

## Cost

A rewrite is still missed if this mount commits to the file after it and is replaced within 10 s, or if the predecessor is of release 7321e86e. Another rewrite ends that.

## Tests

`mounts/upgrade_keeps_remote_rewrite_of_dropped_file` and `restored_drops_give_the_same_record`.
