# Review of the replication crate against openraft 0.10.2

## Method

`crates/replication` was read against openraft's trait documentation for the log, the state machine and the network, its pages on reads, leases,
snapshot replication, membership, leadership and log reversion, and the source of startup, vote handling, snapshot installation, leadership transfer,
conflict handling and the lease clock. openraft's conformance suite for the log store already ran as a test.

## Mismatches

| Contract | Mismatch | Fix | Test |
|---|---|---|---|
| A restarted follower honors its leader's lease only if its stored vote is committed | The replica waited out the lease itself only if it had lost a whole term. An old drive that held the uncommitted vote of the current term let it vote 0.2 s after a restart, while the leader could still serve lease reads for 0.7 s | It also waits after an uncommitted vote | `replica_with_uncommitted_vote_waits_out_the_leader_lease`; fails without the fix |
| After a crash between a snapshot's installation and its purge, startup purges only if `last_log_id < last_applied` | That compares terms first. A snapshot can end in an older term than the follower's uncommitted entries, because ours are taken between any two entries. The log then keeps a gap below the snapshot | The store purges before Raft starts | `restart_purges_entries_of_a_later_term_below_an_installed_snapshot`, on the store alone |

Both were found by reading. Neither was seen in a run.

## Contracts that hold

| Contract | How |
|---|---|
| Log writes are serialized, and appended entries are readable at once | One queue, which is applied to memory when a record enters it. Truncation and purging do not wait, but everything later is queued behind them |
| A vote is durable before `save_vote` returns | It waits for its batch |
| Without `save_committed`, state reverts at a restart | Only a leader that has applied an entry of its term answers linearizable reads |
| A snapshot is durable before its entries are purged; a transfer outlives a replacement | The header that names it precedes the purge in the queue; zones are reference-counted |
| `full_snapshot` succeeds only after `install_full_snapshot`, and may be dropped | The last step returns that call's vote. Steps carry a transfer id and an index |
| A response follows publication | `apply` responds after it has released the write lock |
| A stream may merge requests, and must answer in order | Only an empty request is merged into its successor. openraft credits the lease with the earliest sending time at a log id, so merging cannot extend it |
| The transport enforces timeouts | Every call has one. They are ours, not `soft_ttl`, which is one heartbeat interval and too short for a drive's flush under load |
| The read lease is below `election_timeout_max` | 700 of 800 ms. A transfer withdraws it first |
| Ids are never reused; `SetNodes` must not reach another node | Ids are random, and each message names its target's id |
| `allow_log_reversion` adds no safety | The lost-state rule does; see [lost-state.md](lost-state.md) |
| `enable_elect = false` stops neither a restored leader nor a transfer's target | `enable_leader_restore` is off, and the transfer handler checks the lost-state rule |

The output of `stream_append` does not end at its first error. openraft drops it then, or has ended the input, so at most 16 calls remain.

## A leader with a full drive

The [first attempt](code-review.md#failures) counted a failed snapshot as a full drive, which marked working voters unhealthy. Now each append reply says separately
whether the replica could lead. A leader hands over only when it refuses a command for lack of space, and only if a majority without it could lead.

- By then its log has four times the snapshot threshold, so every follower has tried its own snapshot. When all drives fill together, `NoSpace` is returned as before.
- Without that majority, a new leader would accept commands that cannot commit, and `ENOSPC` would become a stall.
- A transfer by the balancer to a voter without room is refused, or leadership would alternate.

`leader_with_full_drive_hands_over_to_a_voter_with_free_space` fails without the fix.

A leader with space, whose majority had none, was believed to stall only until those voters were replaced. In a test with three spare nodes it still stalled after
20 times `replacement_grace`: the refused command precedes the membership entries, so they cannot commit either. No error can follow once a command is appended. So a follower now reports
a full drive while the proposals in flight still fit, and the leader refuses before it appends. The margin is in whole zones, because 32 MiB is no margin when free
space falls by 256 MiB at a time. It covers one leading node at its limit of 32 MiB, or eight with zones of 256 MiB.
The test is `full_drives_of_a_majority_refuse_commands_until_their_voters_are_replaced`.

## Idle drives

An idle dead drive was believed to stay healthy until it was read. That was wrong for an injected fault on a data drive: a flush every 5 s already found it. Two cases did exist.
An idle metadata drive was never probed, and the emulator skipped a flush with nothing to write, so the probe never reached its file. One probe now serves both kinds of drive: it reads
the label and flushes. `commit_costs_one_write_and_one_flush` had asserted that an idle drive gets no command; it now asserts that it gets only probes.
