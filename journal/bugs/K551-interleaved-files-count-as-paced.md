# K551: a thread that read many files in turn counted as paced

## Found by

A model's review of the weight of paced readers, by reasoning.

## Symptom

Such a reader got eight times its user's weight, and so up to 8/9 of a drive beside another user.

## Cause

A stream is paced if it spends a quarter of its time in pauses, and each gap between two reads of its file was a pause. A thread that reads n files in turn leaves each of them idle for (n - 1)/n of the time, however fast it reads.

## Fix

A mount sums each thread's bytes and the time in which it has a pending read. If the same thread ends a gap, its waits during the gap are no pause, and the rest is divided by its bytes from all files. The window and the slack still follow the file's own rate.

| Rejected, by reasoning | Why |
|---|---|
| Subtract the time in which the user has any pending read | A paced job has many threads, so it would lose its weight exactly when the drives are busy |
| Measure the pauses of threads instead of streams | Each thread of a pool that shares one file would seem idle for over a second, which is no pause |

## Cost

A lookup and two clock readings for each read.

## What remains

A request from outside the mount's pid namespace has no thread id, and is judged as before. Nothing else tells one thread that reads n files in turn from n paced threads with one file each: their requests can be the same, at the same times.

## Tests

`streams_that_a_thread_reads_in_turn_are_paced_only_if_it_pauses`, for 1 to 16 files. The same check with an unknown thread runs the earlier rule, and is the expected failure. No run has measured the drives' shares.
