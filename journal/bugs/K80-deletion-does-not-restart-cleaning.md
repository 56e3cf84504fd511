# Deleting files did not restart cleaning and repair

## Found by

Model-run tests of the data path and of applications, on real processes.

## Symptom

After a restart of a full cluster and a deletion, the trash kept its segments, nothing was copied, and writes got `ENOSPC` with 53 MiB available. It showed in three of five runs.

## Cause

Reading the code gave three causes. Which of them acted in those runs is not known.

- A starting node can get a usage summary without tables after its first heartbeat's. That erased its tables but kept their version, so unchanged rows never returned. The planner then took the nodes for unreported, and kept the trash.
- The cleaner had [lost its reserve](K18-full-cluster-loses-its-reserves.md) to degraded victims.
- Garbage stopped counting 45 s after the last commit, so it did not defer `ENOSPC` after a deletion.

## Fix

A node that has tables ignores a summary without them. A deletion restarts the 45 s.

## Cost

None.

## Tests

`node_gets_only_changed_rows_and_converges_despite_late_replies_and_new_leaders`, `no_space_is_reported_while_the_cleaner_is_stalled_and_a_deletion_ends_that`, and the scenario `K80`.
