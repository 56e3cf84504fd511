# Deleting without stopping a shard

## Problem

One log entry removed all extents of a file, so deleting 3 million stopped the shard for seconds. And a write failed with `ENOSPC` while deleted files still counted as live, which after
a failover with a dead mount lasts 30 s.

## Bounded steps

| Option | Result |
|---|---|
| The leader truncates from the end, in several commands | Not built. Readers would see sizes that no program set, and a crash would leave one |
| Keep an orphan until its extents are gone | Not built. A new leader lets it be opened again, with holes |
| Hide the range at once, and remove its extents later (chosen) | Atomic, and one mechanism for deletion, truncation and holes |

The limit is a field of the command, so stored commands without it keep their effect. Beside the deletion of 3 million extents, checkpoints of 4 MiB took 0.26 s in the median and 0.48 s at most,
against 0.03 and 0.07 s before it: one run of a development build, while the load average rose from 38 to 138.

Two costs stay proportional to the extents. A partial truncation reads them once, because `st_blocks` and fsck need exact totals. An overwrite removes all that it covers.

## Waiting for the space

A shard reports whether it counts deleted data that no running mount has open. Empty files do not count, so a loop that creates and deletes them cannot postpone `ENOSPC`.
Refilling 348 MiB after such a failover now succeeds, after 35 s. The price is that a write to a full cluster fails after 0.3 s instead of at once, so that it sees a deletion that preceded it.
