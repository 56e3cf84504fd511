# K500, K511: A restore waits for seconds behind paced readers

## Found by

Runs of `shinglefs bench restore` on aged clusters of 20 and 80 nodes.

## Symptom

Restores took up to 8 s on 20 nodes, and 7 and 16 s on 80, against a target of 0.8 s. The slowest came just after the readers' start. Beside unpaced random reads, the slowest paced reader kept 32% of its pace.

## Cause

On the busiest drives, paced readers and churn took the restore's burst. Its reads then lost their urgency, and got a ninth of what the cleaner left. [The traces](../restore-tail.md#what-the-traces-showed) show six causes.

The simulator did not reproduce the reader at 32% at the normal pace. [K701](K701-threads-defeat-share-weight.md) is a probable cause: random readers piled up on the busiest drives, and then exceeded their weight there.

## Fix

A burst serves only urgent reads, however late. Paced streams have none, churn does not deny it, and late prefetches suspend the cleaner's higher weight. [The figures](../restore-tail.md) are from the simulator. [On 80 nodes](../full-size-runs.md#restores), six restores then took 0.86 to 1.36 s.

## Cost

[Sustained writes yield to one burst of reads, and restores decode more](../restore-tail.md#costs).

## Tests

`restores` in `crates/storage/tests/drive_service`, `only_an_unpaced_stream_has_urgent_prefetches`, and `latency_includes_a_read_only_while_it_is_pending`.
