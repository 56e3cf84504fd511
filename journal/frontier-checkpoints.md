# Checkpoints of terabytes

## Problem

A burst of 5.29 or 18 TB (T17) lasts far longer than a reader's window of 4 s. Sustained writes took 75% of a drive, and the paced readers need 34% with their seeks.

All figures are from `shinglefs-sim main-job`: 20 x 6 drives at scale 256 with 1/16 of the load of 1,920 drives, 8% full, and every byte verified. On 1,840 drives they would be about 4% longer.
A low fill stands for the deployment, which keeps 149 zones of each drive writable, against bursts of 14 and 48. It omits the cleaner, which would start during the burst. Each row is one run, with seed 0
unless stated. The readers' figures cover the save and the restore that follows it.

## The save

| Variant | `--size-factor` | Save | Readers: worst 10 s; p99 |
|---|---|---|---|
| Before (ca0dbb47) | 10; 44.1 | 6.6; 31.2 s | 81%; 1.3 s, and 68%; 1.9 s |
| Prefetches get 8 parts, against 3 for writes | 10 | 10.5 s | 97%; 0.6 s |
| And those that are due in over 1.5 s yield to writes | 10 | 9.5 s | 97%; 0.6 s |
| The same | 20 | 18.7 s | 95%; 0.7 s |
| **3 parts instead** | 20 | 17.5 s | 95%; 0.9 s |
| And a backlog of 8 cells for each segment | 20 | 19.1 s | 95%; 1.0 s |
| 3 parts, and no budget for decodes beside a busy drive | 20 | 17.4 s | 95%; 0.8 s |
| And writes of 32 MiB, with a backlog of 6; of 8 | 20 | 16.9; 16.5 s | 97%; 0.8 s |

The wrong guess was that a deeper backlog would even out the drives. They were already 93% busy: 48% with writes, 28% with reads and 17% with seeks and flushes. A segment advances at the pace of its busiest
drive, and the readers' load ranges from half to 1.4 times the mean. Writes of 32 MiB were rejected, because another job's burst would wait 170 ms for each.

## The restore

A restore kept the drives 92% busy, but they read 14% more than the ranks and readers got. A mount decoded 2% of its reads to relieve a late drive, and each decode costs eight. When all drives are late, that relieves none.

| Budget for those decodes | Restore, factor 20 | Factor 44.1 | An unpaced stream beside the readers |
|---|---|---|---|
| 2% of all reads | 20.0 s | 40.2 s | 30.9 MB/s |
| None | 17.6 s | | 34.2 MB/s |
| **2% of the reads that return within 150 ms** | | 35.6 s | 33.1 MB/s |
| None, and no reads of parity instead of data | 20.2 s | | |

The budget had gained 10% for T4 on an aged cluster, whose drives were 43% to 100% busy ([read-path.md](read-path.md)). **That run was not repeated**, and may have lost a part of the gain.

## Result

| Shape | Options | Save; restore | Target | Readers |
|---|---|---|---|---|
| `405b`, three seeds | `--size-factor 44.1 --slices 4` | 40.4, 40.1, 40.2 s; 35.6, 35.7, 34.9 s | 40; 35 s | 96 to 97%; 0.8 to 0.9 s |
| `all-hosts`, 4.2 of 18 TB | `--size-factor 1.5 --mounts 94 --delete-during-save` | 28.5, 28.3 s; 17.9 s. **Extrapolated** to 18 TB: 121 s | 130 s | 2%; 3.0 s |
| `many-jobs` | `--jobs 16 --mounts 64 --read-size 32768` | 12.5; 10.4 s | 13 s | 48%; 2.4 s |
| `large`, without its second job | `--size-factor 10` | 8.8; 8.9 s | 8; 10 s | 97%; 0.8 s |
| `standard` | | 0.56 to 0.64 s | 0.75 s | 100%; 0.1 s |

During the saves of `all-hosts`, the readers' mounts sent 750 to 820 reads a second, and their pace is 745. So the restore is the probable cause of the two missed guards.

## A restore on all hosts (K470)

The read buffers of 1,500 mounts hold 4.5 TB, which is 16 s of every drive's time. A paced reader of the same user waits behind those reads, whose deadlines are earlier. Its longest read took 17 s, and a
request's timeout is 15 s. No read failed in these runs, but the margin is gone. Commit 7f9f7084 has two attempts, and the next commit removes them.

| Variant | `all-hosts` with `--read-size 32768`: readers in the worst 10 s; longest read | Restore of `405b` |
|---|---|---|
| A window holds at most 8 s of the rate of its replies, and a due read with a paced user's weight goes first | 30%; 13.8 s | 41.1 s |
| The same, but that read goes first only behind a backlog of 0.8 s, due or not | 17%; 14.0 s | 40.9 s |

Each attempt passed its test on one drive or one window. Why they failed together is not established. A mount takes the weight from a reader that stops pausing, which one that catches up does. And files
of 42 cells are requested whole before any reply shows the queue. [read-overload.md](read-overload.md#a-checkpoint-on-all-hosts-k470) has the cause that was found later, and the fix.

## 12,000 ranks in one directory

The directory stays on one shard: [large-directories.md](large-directories.md) spreads only those with millions of files. Its share of 752 ranks made 330 requests for grants and 130 commits a second, which is 5,300 and 2,100
at full size, against 30,000 durable creates a second of one shard. The deletion of the previous checkpoint during the save changed nothing. The slowest rank's create took 0.07 to 0.12 s, and its rename under 0.02 s.

The simulator charges no CPU time. The likely limit is the allocator, whose every dispatch visits all 6,000 waiting requests, about six times. Those also wait over 2 s, so each mount logs `a write is waiting for a segment`
for two thirds of its stripes, and counts that time as a lack of space.

## Four times the nodes (T12)

`main-job --drives-per-node 23 --background-mounts 0`, first checkpoint: 699 ms for `--nodes 80 --shards 8 --mounts 64`, and 793 ms for `--nodes 320 --shards 32 --mounts 256`, which needs 13 GB. The ratio is 1.13.
Grants, binds, commits and keep-alives grew fourfold. Pings grew 14-fold, from 1,434 to 20,072, which is nearly as mounts times nodes; the cause was not traced. No count grew as mounts times drives.

**The question for a real run:** does one shard leader, with its CPU time, open 736 segments and grant 8,192 stripes within 1.25 times T1's time? Readers do not bear on that, nor does the fill.
The smallest run has 320 nodes of 23 drives with 32 zones at scale 256 on 40 machines of 8 cores, and 256 mounts on 8 more. Each of those 8 runs
`bench checkpoint --profile model-full --nodes 320 --fill 0 --config admin.toml --emulated-drives --host-count 8 --checkpoints 10`. The same with 80 nodes and 64 mounts on a quarter of the machines gives the divisor.

## What a checkpoint needs

| Resource | Rule for a checkpoint of B bytes |
|---|---|
| Data drives | A save takes 0.2 s plus B ÷ (drives × rate). The rate is 150 MB/s for the first 0.8 s, and then 68 MB/s beside readers that take 52 MB/s of each drive. A large restore beside them gets 77 MB/s |
| Links | A host sends 1.25 times its bytes, and a node receives 1.25 B ÷ nodes |
| Free space | B for each retained checkpoint, and one more. Up to 0.1% of the capacity is writable at once; a larger checkpoint waits for the cleaner unless an old one was deleted first |
| Mount memory | The default, at any size: a writer waits for its buffer |
| Shards | One, for the directory. Each TB adds about 500 segments |

The rates are from the simulator with 120 drives of 200 MB/s. So 1,840 drives save 0.9 TB in about 7 s, 5.29 TB in 42 s and 18 TB in 2 to 2.5 minutes.
