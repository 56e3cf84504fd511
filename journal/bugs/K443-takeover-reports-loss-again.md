# K443: a new worker reported a loss again

## Found by

`model/files_match_byte_model_under_worker_kills`, in one of 32 runs.

## Symptom

A process had closed and reopened a file after a kill of the worker. Its next `msync` failed with `ESTALE`, with no kill in between.

## Cause

The guess was the rule for the [last page's zeros](../last-page.md). It was wrong: that turn had no store, and so no write-back.
The `msync` was the [`fsync` of a handle without a write](K104-fsync-after-dropped-writes.md), which reports an earlier loss once.

The test was rarely strict, because it allowed any error if a call had failed before the killer saw the successor. With a wait for that, 300 kills gave 7 such failures, of two kinds:

| Kind | Verdict |
|---|---|
| A write or `fsync` had reported the loss, and a later worker reported it again | A bug: the takeover record lacked the report. An upgrade did the same |
| An interrupted `fallocate` or truncation had failed, and only `close` had reported the loss | The documented rule. The test was wrong |

Which of them the first failure was is unknown.

## Fix

The record has the report. A worker can die between that store and its reply, so a resent `fsync` ignores it.

The test now waits for the successor. If a `close` has failed after another call than a sync, it syncs once and ignores that result. Every later error is a violation.

Three longer runs then each ended with `SIGBUS`, two of them after about 150 and 190 kills; the third had no logs. In those two, the kill had lost a write, and the next store faulted on its range.
That is the documented failure of such a read, so the test now counts the signal as an error of that call. It is still a violation without a kill since the open, and in every other scenario.

## Tests

`mounts/takeover_reports_loss_once` fails on 3efab005.
