# `status` was healthy before a new leader had counted its segments

## Found by

Model-run tests of the operator's tools and of the data path.

## Symptom

For 0.1 to 0.5 s after a change of leader, a cluster with unreadable data was `healthy`. `wait-healthy` exited with 0, and `status` advised replacing drives that were needed.

## Cause

A new leader reported zeros until its first survey, and the map leader took them as counts. It also accepted counts from before the latest failure in the map.

## Fix

A report names the map version of its survey. Without one from the present term, the shard is in `unknown_shards`. While it is absent, or older than the latest change of a drive or a rack,
the cluster is `degraded`, no drive is called replaceable, and `maintenance on` waits for 3 s and then refuses.

## Cost

`degraded` for about two heartbeats after each change of a leader or a drive.

## Tests

`absent_or_outdated_survey_is_not_healthy_and_permits_no_maintenance`, and the regression scenarios `K66`.
