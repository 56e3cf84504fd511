# K646: `scrub --wait` passed beside a dead drive

## Found by

An independent model-run test of the operator's tools.

## Symptom

It exited with 0 while the segments of a dead drive were degraded.

## Cause

It checked for nodes that were down and for zones that a drive had skipped. A dead drive starts no scrub, and so skips nothing.

## Fix

It fails, and names them, if the map has unreadable drives on the scrubbed nodes at any of its polls. The first version checked only at the end, and an independent test showed that it missed a drive that returned meanwhile.

## Tests

`repair/scrub_succeeds_with_dead_drive` and `repair/scrub_fails_after_skipped_drive`.
