# K701: 600 threads defeat a share's weight

## Found by

An independent model-run test of limits.

## Symptom

Two users with the weights 400 and 100 read random blocks with 60 and 600 threads. Their rates had a ratio of 0.86 instead of 4.

## Cause

There were two.

- A read stopped being urgent 0.8 s after its deadline, and was no longer charged to its user's allowance for bursts. So a user with a backlog earned 15% of each drive in bursts. Those served its newest reads, while the oldest kept waiting.
- A drive ignores the weight of a user whose oldest read has waited for 6 s, to prevent a timeout. Each thread adds a read to the queue of the slowest drive, so enough threads always get there.

## Fix

Late reads stay urgent. That alone gave a ratio of 1.17. A mount now also sends a drive that is 1.5 s late at most eight reads that one user's applications await. The others wait in the mount, without a timeout, until the drive answers or counts as faulty.
The ratio is then 3.74, against 3.82 with 60 threads for each user.

A longer wait than 6 s on the drive would only have moved the limit. The window is per mount, so a user with a backlog on many mounts can still exceed its weight.

## Cost

A drive can merge and reorder fewer reads of a mount with such a backlog. That was not measured.

## Tests

`administration/many_threads_defeat_share_weight`, `backlog_of_reads_gets_no_more_than_its_weight`, and the unit test of `ReadWindows`.
