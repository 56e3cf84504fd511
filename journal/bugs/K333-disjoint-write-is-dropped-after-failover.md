# K333: a disjoint write is dropped after a disconnection and a failover

## Found by

Simulator seeds 10500804 of d73f0b99 and 10600002 of 676ce60a. Model-run tests then showed both causes on real processes.

## Symptom

Clients changed different bytes of two shared pages, by stores and by writes. After nodes had restarted, a buffered write was dropped with `ESTALE`.

## Cause

A leader that had started from a snapshot no longer knew the other mount's changes, as in [K260](K260-forgotten-change-drops-disjoint-bytes.md). That failed a write in two ways:

1. The shard then compares the write with the extents, but those of a write-back cover whole pages.
2. Stores conflict with any change of their file. The mount then also ordered the writes that were queued behind them, and took a forgotten change to cover the whole file. The shard never compared those writes with the extents.
   An instrumented replay showed this case in seed 10600002.

c6e99a02 has both.

## Fix

1. A snapshot keeps the recent changes of each file with a write-back. A restored change gets the time of the restore, like one that is replayed from the log. Exports and comparisons omit them.
2. A conflict of stores leaves such a queued write unordered, so the shard checks it at its own commit.

## Cost

By calculation, up to 64 KiB or 3% of the shard's memory, and at most 3 MiB, in each snapshot of a shard with mapped files. The record is new with the rules `V6`.

At first, a snapshot kept 65,536 changes and ranges whatever the shard's size. In a model-run test of ff41aed8, seven shards then filled metadata drives of 16 MiB, and writes failed with `ENOSPC`.
The limit is now one for each 2 KiB of the shard's memory, and at least 1,024. `snapshot_of_a_small_shard_keeps_few_changes` checks it.

## What stays open

A write beside stores still fails if the shard has forgotten a change of that file: after 65,536 later ranges, or after a restart from a snapshot that preceded the file's first write-back or omitted that change for its limits.
A shard does not know the oldest buffered write, so its history needs a limit.
In a test of shared pages under pauses and restarts, a writer stopped in 2 of 4 runs with this limit, in none of 2 with the first one, and in both runs of c6e99a02. Only on c6e99a02 was the error recorded as `ESTALE`.

From the code, a read of a refused write also takes a forgotten change to cover the whole file. No fix was tried, and no test shows it.

## Tests

`mappings/paused_write_survives_remote_stores_and_snapshot`, `mappings/paused_write_behind_stores_survives_remote_write` and `snapshot_keeps_only_the_changes_of_files_with_a_write_back`.
Without the fix, the second fails only in some runs. `mappings/paused_write_survives_remote_stores_and_commits` is expected to fail. Only their own commits replay the seeds.

## Settled by range leases

The mechanism above is gone; see [range-leases.md](../range-leases.md). No history is consulted. An expired holder's record has the bytes that stores have only repeated.
