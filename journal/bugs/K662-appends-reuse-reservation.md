# K662: buffered appends used one reservation again and again

## Found by

Independent model-run tests of recorded histories and of limits.

## Symptom

After a `KEEP_SIZE` reservation of 1 MiB, appends put up to 23.5 MiB into a quota of 2 MiB. On a full cluster they used up the reserve, and `fsync` hung.

## Cause

The shard placed each append at the committed size, so all buffered appends counted against the same reserved bytes.

## Fix

If an append is granted reserved bytes while its file has buffered growth, the mount asks again for both lengths together. The shard records that length for 4 s, and places other mounts' appends behind it. Such a claim can be stale, so it only makes them wait, and never refuses them.

| Option | Why not |
|---|---|
| Commit each such append before the next | A commit for each record of a log |
| Recall the other appenders' leases | Each holds its lease while it waits for credit |
| An account for each reserved file | Its counters would never be removed, and it needs a new protocol version |

## Cost

Without spare credit, such an append takes two requests. The last records of a reservation that two mounts share can wait 4 s. If a commit takes longer than that, or the leader changes, each further mount can use the rest of the reservation once more. The fix needs the new mount.

## Tests

`tests/regressions/run -m K662`, `appends_of_two_mounts_share_one_reservation` and `accepted_and_reserved_bytes_commit_after_random_calls_at_a_limit`.
