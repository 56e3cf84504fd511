# Who gets scarce space

## Problem

Beside another user's unpaced writes on an aged cluster, checkpoints took up to 80 s instead of 3 ([K510](bugs/K510-unpaced-writer-takes-all-segments.md)). The aim: unpaced users get what the paced job and its cleaning leave, a sustained writer never starves, and a lone user is not slowed.

## Decision

The count of writable segments already measures what the job and the cleaner leave. So a sustained writer is admitted only while that count is at or above its *headroom*, and nobody has to estimate a rate. [allocation.md](../docs/internals/allocation.md#admission) has the rules (ace38aff, 6b43c657).

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| What limits the writer | A level of writable segments | A balance of freed segments for each user, at the map's leader. Grants and freed segments differ by tails, hedges and copies, so it would drift, and it restarts with each leader. A longer delay bounds no total rate, and [was reverted](fair-sharing.md#space) |
| Who is unpaced | A mount that has sent a segment without a pause, which requests already say | The user with the most bytes: once throttled, the competitor has fewer than the job. The user who waits longest: without space, all wait |
| How large the headroom is | The other users' paced bytes, up to the lower watermark | Always that watermark, which slows a lone user |
| A checkpoint of several segments for each mount | Its headroom is at most its own size so far, times its waiting mounts | The size on one mount: 64 mounts would stop at 10 of 685 segments. No such limit: its last stripes would wait beside the competitor's |
| Starvation | One stripe a second for each shard and stream | A share of the freed segments, which is nothing while the cleaner frees none |
| Time spent throttled | It counts for the order of a user's requests only | Counting it as a wait for space would permit narrow segments, revoke grants, and outrank the job's shard |

## Each rule by itself

The simulator, one run each, on 12 x 2 drives of 128 zones:

```sh
shinglefs-sim main-job --nodes 12 --drives-per-node 2 --zones-per-drive 128 --shards 1 --mounts 1 --background-mounts 1 \
  --fill 84 --age 100 --checkpoints 8 --interval 20 --read-size 32768 --competitor writes
```

| Rules | Checkpoints, s | Competitor, MB/s | Churn's pace |
|---|---|---|---|
| No competitor | 0.74 to 0.87 | | 99.7% |
| 25603602 | 10, 25, 24, 65, 58, **103**, 57, 87 | 0.6 | 76% |
| Turns for any wait | 2.4, 3.0, 5.2, 16, 4.3, **44**, 41, 39 | 0.7 | 87% |
| And eight times the weight for paced requests | 2.4, 7.4, 8.2, 10, 22, **48**, 40, 47 | 0.7 | 81% |
| And the headroom | 2.4, 0.81, 0.87, 0.99, 2.2, 2.6, **7.6**, 2.3 | 0.5 | 99.9% |

No order of grants suffices, because the competitor empties the cluster between the checkpoints. The weight gains nothing here, and is kept for writers of one user (below).
On this cluster the job alone already leaves 0 to 2 segments writable, so no headroom forms, and even the minimum rate is too much at times.

| Variants, with all rules | Checkpoints, s |
|---|---|
| `--fill 78` | 0.80 to 2.4 |
| `--fill 80 --seed 1 --shards 3` | 2.4, then 0.73 to 1.3 |
| `--fill 80 --seed 1 --competitor samples,writes` | 3.1, **12.8**, 2.3, 6.3, 2.6, 10.3, 7.3, 7.2. No segment was writable after any of them |

## Real processes

**Scale model**: `model-small` at scale 256 with 128 zones, aged once by 25603602. The runs followed each other on that cluster, with debug builds, on a host that builds and tests overloaded. They did not alternate with the parent, and skipped the final verification. The first two have only this change, without 6b43c657. All missed the reader guard in their worst 10 s.

| `--competitor` | Checkpoints, s | Competitor's writes |
|---|---|---|
| `samples,writes`, 7321e86e, on another aged cluster | 2.1, 4.7, 5.5, 18.8, 17.0, 18.1, 11.2, **19.5** | |
| `writes` | **2.36**, 1.24, 1.20, 0.65, 0.60, 0.64, 1.20, 0.81, 0.71, 0.68 | 3.9 MB/s |
| `samples,writes` | **3.00**, 1.58, 0.78, 0.76, 0.75, 0.67, 0.68, 0.67 | 2.3 MB/s |
| The same with two faults in every second checkpoint, seed 5, on 6b43c657. Stopped after 440 s, at a load average above 500 | **3.98**, 3.74, 0.82, 3.10, 1.76, 2.02, 0.84 | |

With the change, no slowest rank waited for space. 25603602 then ran on the same cluster, as a release build and with `samples,writes`: 2.01, 2.70, 1.78, 4.48, **6.12** and 5.77 s, of which the last three waited 1.3 to 4.8 s for space.

The slow checkpoints of the change are mostly the first ones, which waited for drives, probably because the competitor was not yet throttled. That is K550.

## Writers of one user

The same simulator command, with `--fill 80 --seed 1 --competitor-uid 1000`:

| Rules | Checkpoints, s | Competitor, MB/s |
|---|---|---|
| 25603602, and the same with turns for any wait | 19, 19, 22, 23, 51, 67, 67, **83** | 0.9 |
| All rules, of which only the weight applies | 3.9, 2.8, 2.9, 2.1, **20**, 19, 6.5, 12 | 1.5 |
| The user's own paced bytes count for the headroom too | **3.9**, 2.1, 0.83, 0.95, 1.3, 0.81, 1.6, 0.80 | 0.6 |

The last row was not kept. It removes the comparison of user ids from `PacedDemand::sum_other_users`, and so throttles a lone user: by arithmetic, the second half of the shape `large` would wait for the cleaner, although segments are writable. Not built: counting a user's own paced bytes only against a burst that exceeds the whole target, and only from its other mounts.

## Where the writer waits

The sections above measured a throttle that held the grants. Those are for accepted bytes, so with m mounts a flush took up to m seconds for each stripe in a buffer, and the mount's other users waited for that buffer.

Now a grant is never throttled. It tells the mount that the user needs admission, and the mount sends `AdmitStripe` before it accepts each further stripe of that user. That request waits as the grant did. A burst is measured for each user of a mount, and the upgrade of a mount lets the waiting writes proceed.

| Rejected, by reasoning | Why |
|---|---|
| Only a smaller buffer for a throttled user | A flush still waits a second for each mount, and the buffer is full before the mount learns of the throttle |
| Exempt the stripes that a flush waits for | A writer that closes each file is never throttled |
| A grant names a pause for the mount | With many mounts it is minutes long, and does not end when the cleaner catches up |
| Keep holding the grants before protocol version 10 | The mounts of 7321e86e are upgraded exactly then, and would time out |

So the headroom needs version 10. The command of the first table, one run each:

| Variant | Checkpoints, s | Competitor, MB/s |
|---|---|---|
| `--fill 84` | **4.4**, 3.3, 1.9, 0.91, 1.0, 2.3, 1.4, 0.88 | 0.6 |
| `--fill 78` | 1.9, 1.5, **6.2**, 0.88, 1.1, 4.1, 1.6, 1.4 | 1.5 |
| `--fill 78` on 3a18b5bd, which holds the grants | 1.9, 2.5, **5.1**, 1.2, and four of 0.77 to 1.5 | 1.2 |

## Failed attempts at K550

With `--checkpoints 5 --interval 6 --competitor samples,writes --seed 1` on the empty default cluster, one run each. A checkpoint beside a throttled competitor takes about 0.7 s. The guess was that the competitor's hedges make the job's segments impaired.

| Variant | Checkpoints, s | Readers' p99 |
|---|---|---|
| None | 0.95, 0.91, 1.85, 2.32, 2.66 | 0.83 s |
| Sustained writes hedge after 2 s, like copies | 1.11, 0.88, 0.85, 2.03, 2.07 | 1.22 s |
| And they pause for 0.4 s after each of the job's stripes | 1.06, 1.02, 1.87, 1.97, 1.64 | 1.11 s |
| Their hedges suspect no drive, and their backlog is two cells | 2.84, 1.92, 2.50, 2.80, 2.12 | 1.10 s |

None meets T16, and one seed does not show that the first two gain anything. None was kept; b7f6ccff has them as switches.

## What remains

- A job's first checkpoint has no headroom unless its user has written in the last hour, and a shard's new leader forgets that shard's paced bytes.
- A competitor that pauses before each segment counts as paced, and then only takes turns.
- The bytes that a mount accepts before its first throttled grant, at most its buffer, take from the headroom.
- Stores to a mapping are not throttled ([K863](bugs/K863-write-backs-wait-for-admission.md)).
- A write that waits for admission holds its range lease, so another mount's access to those bytes waits with it.
