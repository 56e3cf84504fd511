# Trash

## Problem

`rm -rf` was final. A trash that is on by default must cost no space, copy or time.

## Options

Only the last was built (`cb0aa11`).

| Option | Result |
|---|---|
| Rename into a hidden directory | The bytes stay live, so the cleaner copies them, and every unlink could cross shards |
| A flag in the inode | Every reader of the inode and extent tables must remember it |
| Separate tables, whose extents count as garbage | The cleaner's choices are unchanged. A restore checks that the segments still exist |

The price is reach. An aged cluster has only the cleaner's target of writable segments, so each new write takes segments from the trash, however recent.
A margin above the target was rejected for that reason: there it would release the start of an `rm -rf` at once.

A fixed share of the shard's memory would either lose a large deletion, or let churn fill a small node. So the trash may use what the deleted files used.

## Results

On machines of 8 cores, `1f52c1b` against a build equivalent to `cb0aa11`. The first two rows are a scale model, on four machines:
`bench checkpoint --profile model-small --scale 256 --zones-per-drive 128 --checkpoints 12`, each run on a newly aged cluster.

| | Without | With |
|---|---|---|
| Checkpoint, median (worst) | 0.621 (0.703), 0.613 (0.657) and, over 11 rounds, 0.628 (0.660) s | 0.625 (0.653), 0.595 (0.641) and 0.607 (0.672) s |
| Cleaner's copies meanwhile | 727 and 713 MB | 712, 750 and 664 MB |
| Write amplification of uniform churn, 200 zones a drive, one run | 6.71 | 6.79 |
| The same of retention, 512 zones | Not run | 1.00 |
| Unlinks a second, 16 processes | 3,411; 2,544; 2,869 | 3,160; 2,946; 2,679 |
| 2 GiB written and deleted ten times on drives without timing: rounds 2 to 6 | 1.11 to 1.70 GB/s | 0.66 to 0.79 GB/s |
| Rounds 7 to 10, when the trash fills the cluster | 1.49 to 2.32 GB/s | 1.18 to 1.53 GB/s, and no copy |

The last two rows are a cost on emulated drives. With a purge after each round the difference vanishes. The likely causes, not isolated: without a trash the same few
zones of the tmpfs are reused, and later the resets fall inside the burst, which is twice the cleaner's target here.

A tree of 70,155 inodes that `8881a29` wrote came back identical in 7.5 s.

## What failed

- A drive that has not reported counts as one zone, so ten nodes with one new drive can seem full. Releases now wait for the reports.
- A restore reported success for a tree whose oldest entries had been purged. Directories now record that.
- A cluster without a spare node lost the retained segments of a failed or drained node: see [K12](bugs/K12-failure-destroys-trash.md).
