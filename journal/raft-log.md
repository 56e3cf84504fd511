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
