# The Raft log on a zoned drive

## Problem

A node runs several Raft groups on one drive that accepts only sequential writes. In the HDD timing model a seek costs
12 ms and a flush 4 ms, so the lower bound of a commit is one contiguous write and one flush, a little over 4 ms.
Zones must be reclaimed although some groups are idle, and a corrupt log must not pass for a short one.

## Options

Only the chosen options were built. The others were rejected on the arithmetic given here.

| Question | Option | Assessment |
|---|---|---|
| Layout | One log per group | A seek per group and commit: 16 ms instead of 4, and no shared flush. |
| | **One log for all groups** | One write and one flush per batch; a test asserts it. |
| Reclamation | Force a snapshot of each group that pins the oldest zone | Writes gigabytes to free a few entries, and cannot free uncommitted entries at all. |
| | Rewrite the whole live log at once | Stalls every group for the duration. |
| | **Append the oldest zone's live entries again, a little per batch** | Works for idle, leaderless and unstarted groups. Replay stores entries by index, so a second copy is harmless. |
| Torn or corrupt | Stop at the first invalid frame | Silently drops acknowledged votes and entries. |
| | **Consecutive sequence numbers, and the required start in every frame** | A torn frame's number is used again, so only a real loss leaves a gap. |
| Snapshots | In the log | Each reclamation would copy them. |
| | **In their own zones, named by the replica's header** | Costs a seek each way when a snapshot write falls between commits. |

The commit index is not stored. That saves a record per commit, and costs a wait for a leader before the log is applied after a restart.

## Pipeline depth

`measure_replication`: five nodes in one process, loopback TLS, HDD timing model. The three depths ran side by side, three times, on a loaded
machine. Proposals per second:

| Requests in flight per follower | 1 caller | 64 callers | 512 callers | 4,096 callers |
|---|---|---|---|---|
| 1 | 204 to 213 | 8,058 to 8,299 | 39,236 to 39,910 | 77,070 to 86,854 |
| 4 | 210 to 215 | 6,346 to 6,453 | 35,195 to 35,950 | 73,342 to 79,737 |
| 16 | 207 to 217 | 8,121 to 8,333 | 39,285 to 39,932 | 72,874 to 77,303 |

The first guess, 4, was the worst: 22% slower with 64 callers. The likely cause, not confirmed, is that a few small requests fill
the window and take a flush, while the bulk waits for the next one. On loopback, pipelining gains nothing over depth 1. Depth 16
was kept because depth 1 limits a follower to 512 KiB per round trip and flush; no run with a longer round trip was made.

With all five nodes on 2 cores (depth 4), 512 callers reached 29,520 to 31,687 proposals/s and 4,096 callers 39,931 to 45,449.
The term stayed at 1 in every run. The p99 of about 85 ms at 512 callers is unexplained by measurement; snapshots of 14 MB, which all
replicas write at the same log position, are the suspect.

## What went wrong

- The first version closed a snapshot's last zone. Closed zones count against the open-zone limit, so it is now finished.
- openraft purges no entry that a replication request has in flight. A test found that a dead follower therefore delayed the purge, and
  a silent one would have held it for the 5 s request timeout, until the leader refused proposals. Such requests now fail once the
  log exceeds two snapshot thresholds.
- openraft treats a failed snapshot build as fatal, which would turn a full drive into a stopped replica. The snapshot is therefore written
  first and only then announced to openraft.
- RPC handlers run concurrently, so a pipelined request can overtake its predecessor and look like a log conflict. The follower holds it
  until its log reaches the request's previous entry.

## Performance of a group

`TMPDIR=/dev/shm cargo run --release -p shinglefs-replication --example measure_replication` runs five nodes in one process
over loopback TLS, with 128-byte values and snapshots of 14 MB. Drive times come from the HDD timing model, whose flush takes 4 ms.
Range of three runs on a shared, loaded AMD EPYC machine with 32 cores:

| Callers | Proposals/s | p50 | p99 |
|---|---|---|---|
| 1 | 207 to 217 | 4.8 to 4.9 ms | 5.7 to 7.0 ms |
| 64 | 8,100 to 8,300 | 7.8 to 7.9 ms | 10 to 13 ms |
| 512 | 39,300 to 39,900 | 9.3 to 9.4 ms | 84 to 86 ms |
| 4,096 | 72,900 to 77,300 | 29 to 40 ms | 122 to 145 ms |

Four callers make 2.5 to 3.0 million lease reads per second.

After its leader is killed, paused or cut off, a client's call completes within 0.49 to 0.65 s of simulated time (32 runs, half of them with a second voter dead):
`cargo test -p shinglefs-sim failover_takes -- --nocapture`.

## Limits of a metadata drive

- The drive needs 16 zones of 16 KiB and 3 open zones. Each snapshot occupies whole zones, so 64 zones hold at most 36 replicas, and 1,024 large ones about 660. `create` and `set-shards` refuse more. A drive that already has more becomes full once about that many of them have written a snapshot.
- A group writes a snapshot after 16 MiB of log, 1/64 of the drive or its share of 1/16 of the drive, whichever is least, but not before 1/12 of its last snapshot. Each replica adds up to a quarter to that, so that a majority rarely writes at once.
- A command has at most 8 MiB or 1/32 of the drive. Proposals in flight on a node have at most 32 MiB or 1/32 of the drive,
  and number at most 4,096. Further ones wait in arrival order.
- Entries that are not purged are also kept in memory, compressed except for the newest 8,192. A leader refuses proposals with `Unavailable` while they exceed both
  the snapshot's size and four times the first of those thresholds, unless no snapshot fits. A follower that holds back a purge beyond half of that receives a snapshot instead.
- A node builds one snapshot and receives one snapshot at a time. While it commits, snapshots and zone resets get a quarter of the drive's time, in turns of 4 MiB. Resets do not pause once two thirds of the zones are used.
- A group with fewer than three voters does not survive a blank or corrupt drive.
