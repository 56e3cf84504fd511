# A rebuild of over 600 s was discarded

## Found by

A model-run code review, confirmed on real processes.

## Symptom

Under a low `repair_bytes_per_second`, a column was still missing after 1,500 s, because its rebuild started again every 600 s.

## Cause

The destination zone expired after 600 s, and the request to the worker after 900 s, whatever the budget and the progress.

## Fix

The planner renews the destination while it waits. It detects a lost request or reply by asking the worker once a minute, instead of by a timeout.
So a drain at true size, whose moves all wait for one drive, has no limit to meet either. That case was not run.

## Cost

One request a minute for each long task.

## Tests

`rebuild_of_a_thousand_seconds_is_not_restarted`.
