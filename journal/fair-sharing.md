# Sharing drives and shards among users

## Problem

Another user's 256 random-read threads slowed a job's samples 12-fold. A drive served all reads by deadline, so each user got time in proportion to its queued requests.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| How a drive learns the user | A field of the RPC header, and a task-local value on both sides. It also reaches shards, and passes relays | A field of each request: 24 constructors for the drives alone |
| How it learns the weight | The mount sends it. A mount is trusted with all files anyway | The map on each node, which the drive service does not have |
| Users or classes first | Users. The class scheduler then sees one user's jobs and the system's, so one user gets what it got before | Classes first: a writer would take 75% beside a reader |
| Bursts | An allowance for each user, and one for all | One for all: a sustained writer keeps it empty. Only one for each: seven users could starve a reader |
| Limits | In the mount, before a call starts. The map leader divides them | At the drive: a request that waits 15 s is a fault, which starts decodes and ends in `EIO` |
| Shards | 1,024 slots for mutations, before the check of their deadline | In the queue of proposals, whose order the leases rely on |

Two inversions needed care. A read must not wait for the same blocks in another user's queue, and an append must not wait for the turns of the user before it in its zone.

## Figures

One drive in virtual time (`crates/storage/tests/drive_service/sharing.rs`): the longest sample beside 40 threads takes 546 ms if they have its user id, and 48 ms otherwise.

`shinglefs-sim main-job --checkpoints 3 --interval 10 --competitor LOADS`, seed 0, with equal shares only. `--competitor-uid 1000` gives both jobs one share, which is the old behavior.

| Competitor | Shares | Checkpoints, ms | Readers' pace | Slowest reader | Competitor's calls/s |
|---|---|---|---|---|---|
| None | | 605, 595, 571 | 100% | 99.8% | |
| `samples` | One | 629, 602, 558 | 99.4% | 94.0% | 2,216 |
| `samples` | Equal | 787, 620, 601 | 84.6% | 48.5% | 2,377 |
| `streams,writes` | One | 2,255, 2,080, 1,982 | 37.1% | 25.0% | 148 |
| `streams,writes` | Equal | 2,085, 1,988, 1,813 | 76.6% | 43.4% | 121 |

With the weight of paced readers and grants by user (8736b610), the same command gave these. It now also restores each checkpoint, which competes with the job's own readers.

| Competitor | Checkpoints, ms | Readers' pace | Slowest reader | Competitor's calls/s |
|---|---|---|---|---|
| None | 647, 634, 580 | 100% | 99.8% | |
| `samples` | 663, 651, 632 | 93.0% | 74.7% | 2,152 |
| `streams,writes` | 1,036, 1,032, 955 | 100% | 99.5% | 171 |

T16 is missed twice: by the slowest reader beside samples, and by the checkpoint beside writes, at 1.6 times. Neither cause is traced. Beside samples the restores took 2.7 to 3.4 s instead of 0.7 to 1.1 s.

## Wrong guesses

- **Equal shares would protect a paced job.** Beside samples they harm it. The job needs 35% of all drive time, but the probable cause is that it needs over half of the drives that hold most
  of the corpus. Deadlines had given it that. So a mount now multiplies the weight of a paced user's reads by 8.
- **The drives' shares would protect a checkpoint.** Both users write to the same open segments, and a zone takes appends in the order of their grants. So the allocator
  now grants by user.
- **One virtual start tag would do for a user that is overdue.** A burst had moved it far ahead, and a read at weight 1 waited 12.8 s. The overdue tag now has its own sequence.
- **The user with the least service should get the burst.** A sustained writer's allowance returned while another user's burst ran, and it then interrupted that. Serving the user with the most allowance left first still cut that burst from 0.8 to 0.7 s. Other users' allowances now do not return during a burst.

## Space

[space-sharing.md](space-sharing.md) has the later solution.

On a cluster that is 85% full, users also share the cleaner. In the first run of T13 (3efab005, aged `model-small`, idle host), no segment was writable within a minute, and checkpoints then waited up to 79 s for space.
The first guess was that the competitor's writes take all segments. That is the smaller of two causes.

These runs used one aged `model-small` on 8 cores of a loaded host, with 45bad60f. Its cold and hot data were mixed after 60 checkpoints with faults, so its victims became fuller during the runs. A file changed the pacing while a run went on.

| Competitor | Delay of a sustained writer | Writable segments, of 41 | Checkpoints |
|---|---|---|---|
| `writes`, minutes 1 to 3 | The square of the missing segments, up to 10 s | Mostly 8 to 14 | 0.71 to 0.94 s, after a first of 1.21 s |
| `writes`, the next 10 minutes | The missing share, up to 1 s, as before | Mostly 0 to 6, then 0 | 0.78 to 1.49 s, and from the 15th on 7 to 50 s |
| `writes`, the last 3 minutes | The square again | 0 | The one that started then took 6.4 s. Users wrote 1 MB/s instead of 2.7 |
| `samples,writes,scans` | The square | 0 | 4.1 and 57 s |
| The same | Unbounded: users wrote 0.3 MB/s in all | 0 | The next had not ended after two minutes |

The old delay left each pair of mount and shard four stripes a second, which for four mounts already exceeds the cleaner's rate. The phases were successive and not alternating, so the size of the square's gain is uncertain.

**The square (6120f707) was reverted.** With it, a write exceeded the limit of `writes_take_under_5_s_while_two_nodes_are_ten_times_slower`, whose longest takes 4.3 s without it. The builds from 6120f707 to the revert, including 88db1097, have it.

**What stands in the way of T13** is the last row. Beside unpaced random reads the cleaner copied 2.7 MB/s, which is 6% of the drives' time, although its class may take 27%. Each of its 12 copies took about 35 s, because each step waits for the busiest of 20 drives.
With victims that are 87% live, that frees 0.4 MB/s, and the job alone needs 2. Giving the cleaner full priority made it 1.8 times as fast in the simulator, and cost the readers 11 points of their pace.

| Not built | Reason |
|---|---|
| Holding a user by its recent grants on a shard | A lone job would stall while segments remain, and a shard does not know what the user writes to other shards |
| A share of the freed segments for each user | It needs each user's grants in the shards' reports. It cannot help while the cleaner frees less than the job writes |
| More copies in the turns of unpaced users | Each needs a destination, which a cluster without writable segments lacks |

## Not built

A shard answers lookups on the task of their connection, so no queue exists in which users could be ordered.

## The two misses of T16

**Beside samples** the target is now met. The weight [belongs to a stream](read-overload.md) and passes to its next file, and its due reads precede its user's restore (8ae03fe0). These changes were not measured apart.
With `--checkpoints 3 --interval 10`, the slowest reader went from 79.5% to 99.8%, and the restores from 2.6-5.0 s to 0.85-1.07 s. The competitor fell from 2,304 to 1,961 calls a second. The later run has `--read-size 32768`.

**Beside writes** it is still missed (K550). A trace of the drives' batches shows two causes:

- At the barrier every segment has the competitor's full backlog, so the job gets no grant, and no drive knows of its burst. That backlog drains beside the reads. The drives spent 7, 30, 54 and 84 of their 120 on the burst in its first four periods of 0.1 s.
- The job's turns also write the competitor's earlier cells, and hedged stripes. In a checkpoint of 2.6 s they took 84 s of drive time, against 61 s in one of 0.97 s. A third of the drives exceeded the allowance of 0.8 s, and the tail ran at the user's ordinary share.

| `--checkpoints 4 --interval 8 --competitor streams,writes --read-size 32768`; alone about 600 ms | Seed 0, ms | Seed 1 |
|---|---|---|
| 8ae03fe0, before its rebase | 1,267, 917, 925, 1,092 | |
| A waiter keeps to its turn for 1.9 s instead of 1 s | 1,128, 909, 1,098, 956 | |
| 8ae03fe0 on bef82fea | 1,267, 1,059, 960, 984 | 969, 2,623, 2,347, 2,539 |
| A quiet user may exceed the backlog by two cells (7d7df730) | 854, 1,136, 1,906, 1,644 | 856, 831, 874, 1,317 |

The first guess, that overdue requests of the competitor take the job's grants, gained nothing. The last row removes the first cause, and half of its checkpoints meet the target. It was not kept, because it made one seed worse and leaves the second cause.
Not tried: segments of its own for a burst, which would remove both.
