# `maintenance on` permitted a third node just after a second drive was lost

## Found by

A model-run test of the operator's tools.

## Symptom

A loop replaced the data drive of one node after another, and relied on the refusal. All 40 fsynced files were lost.

## Cause

The check used the shards' counts, which lag the map by a survey and a heartbeat.

## Fix

`maintenance off` and `maintenance on` both need counts that are [newer than the last change of a drive](K66-healthy-before-survey.md).

## Cost

None beyond that.

## Tests

`absent_or_outdated_survey_is_not_healthy_and_permits_no_maintenance`.
