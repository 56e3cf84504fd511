# K637: other removals purged the trash of an empty cluster

## Found by

An independent model-run test of trees and clones.

## Symptom

After 150,000 removals with `shard_memory = "512MiB"`, a file deleted 40 s earlier was gone, with 0.4% of the shard in use.

## Cause

Beyond what deletions had freed, the trash could use only 1/64 of the cap.

## Fix

The trash of all replicas on a node may use half of one `shard_memory` beyond that, which the spare replica of the sizing rules covers. With one replica for each node, that is 32 times as much.

Letting each replica's trash grow to the cap was rejected: a node with many small shards would run out of memory.

## Cost

Under churn, a node uses up to half a `shard_memory` more, and its snapshots are larger. Enough removals still purge older ones early. That has no fix while the trash is in memory: the other choices are to refuse removals, or to run out of memory.

## Tests

`tests/regressions/run -m K637`, and `trash_of_short_lived_files_takes_half_of_the_memory_cap`, which expected under an eighth before.
