# Joined extents hide another mount's store

## Found by

The byte model without faults: seeds 3700018 and 3710218, of about 240. The first failed again within a minute of repetitions. It needs a conversion of staged data during the seed, which CI's 16 seeds had not met.

## Symptom

After an `open` or a lock, a mapping showed the bytes from before another mount's `msync`. The next store to that page replaced that mount's bytes in the file. No call failed.

## Cause

An `open` or a lock drops only the pages that other mounts have changed, for the sake of [reads into mappings](K45-read-into-mapping-is-lost.md). The mount took an extent for its own if it had produced the extent's version.
But the cleaner joins adjacent extents, and the result has the latest of their versions. The page then counted as current, so its next write-back was not merged.

## Fix

An extent is local if no other mount has committed between the last revalidation and its version, or if it is a single local write. Of any other extent, only the ranges are local that this mount has stored with that version.
That also replaces the version of the last merge.

| Option | Why not |
|---|---|
| Every extent that is no single write counts as remote | An `open` would drop all pages with local stores after any remote commit, and lose the reads into them |
| The shard marks joined extents | As exact, but it changes the stored state and the protocol |
| The shard joins only equal versions | A log would keep an extent for each commit |

## Tests

`mappings/remote_store_is_visible_after_joined_extents` reports all four of its violations on 7d834c5e.
