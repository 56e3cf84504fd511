# The simulator

## Problem

The promises must hold under combinations of faults that a test on real processes reaches rarely and
cannot repeat. The simulator has to run the production `Node` and `Client`, end all tasks of a process
at once, freeze a process, and replay a seed exactly.

## Scheduling

| Option | Verdict |
|---|---|
| One runtime, with crashes and pauses applied at the network and the drives | Rejected without measuring. Tokio cannot abort or hold a group of tasks, so a paused process's timers still fire, and the bugs that a pause exposes stay hidden |
| turmoil | Rejected without measuring. It steps every host on every tick and brings its own network |
| One paused runtime per process, stepped only when it has runnable tasks or lags by 8 ms | Chosen |

Three details decide whether a seed replays:

- Each paused clock starts at a different real instant, and its timer wheel is aligned to that instant.
  So no `Instant` may cross runtimes. The network runs on a runtime of its own, which each stream
  enters for every poll, and drives sleep on their process's clock.
- A runtime drops its tasks in an order that depends on a process-wide task counter. The streams of a
  crashed process are therefore collected and closed afterwards, in the order of their creation.
- The release profile aborts on a panic, so each seed of a range is a child process.

No nondeterminism was found in the production code.

## Checks

Reading the drives cannot tell a defect from an injected fault, and races with the cleaner. So the
simulated drives record what was written, flushed and reset, and the audit compares the segment tables
with that record. A missing flush is then found at the next audit, without needing a crash.

"At most two failures until repair has finished" needs a definition of finished that does not trust
the system. A round ends only when every committed block on the drives equals the record. That check,
not a lost byte, found bug 4.

## Cost

Measured on a shared machine with a load average far above its core count.

The first profile took 20 CPU seconds for seed 0. The guess was that stepping the runtimes dominates;
`perf` showed a flat profile, and the request counts showed the cause. Another seed made 21,405 refused
segment acquisitions for 180 commits (bug 3), and drives with 21 zones and 8 open-zone slots kept the
cleaner copying all the time. With the backoff, more zones and shorter rounds, seeds 0 to 15 took 0.3
to 4.8 CPU seconds, 1.8 on average, for 26 to 120 simulated seconds. The two changes were not measured
separately.

## Bugs found

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | fsck reported two segments in one zone | A restart drops an unwritten binding, and the empty segment stays leased | fsck ignores segments without a committed block |
| 2 | Five zones stayed in use after everything was deleted | Probably a repeated `AllocateColumn`, whose first zone stays pending for ten minutes. The symptom has not recurred | A pending column is released when its source is replaced or freed |
| 3 | A waiting writer caused 40 log entries a second per stream | A refused acquisition is committed, and was retried every 25 ms | Backoff up to 500 ms |
| 4 | A column in a dead zone was never rebuilt after a restart, and its drive was never reconciled again | Reading the zone's header failed the whole pass | A dead zone has no valid header. Scenario test |
| 5 | **Wrong bytes.** A file under a lock contained a write of an earlier holder | The holder was paused past its session. Its `close` failed but left the write buffered, and the mount's next lock let it commit | A lost lock drops the buffered writes. Scenario test |
| 6 | A truncation could take effect after its lock was lost. Found by reading while writing the lock model | It was resent under a new session | It uses the lock's session. Scenario test |
| 7 | On a full cluster that had lost a drive, cleaning and rebuild stopped for good | Concurrent tasks took 1+2 destinations as soon as three zones were empty, and none could finish | Destinations are at most two columns short, and generations share pooled segments while nothing is writable |
| 8 | The same, and writers waited for ever instead of getting `ENOSPC` | Lost columns counted as a victim's yield, and any reclaimable garbage deferred `ENOSPC` | Only readable columns count. After 45 s with nothing writable, any width is allowed and `ENOSPC` is no longer deferred |

The first attempt at bug 8 took copied bytes as the cleaner's progress. The seed still failed.

Bugs 7 and 8 had one more root, bug 12.

## Seed runs

Each seed ran once. A binary was built from the named commit.

| Seeds | Commit | Failed seeds |
|---|---|---|
| 0 to 5199 | f7e6d37 | 238, 831, 1030, 2783, 4839 |
| 5200 to 7999 | c218250, which fixes all below except bug 10 | None |
| 8000 to 11599 | 2131b7a | 8872, 11435 |
| 11600 to 12699 | 45ed59b, which fixes bug 10 | None |
| 100000 to 109999 | 6dfa8e1 | None |
| 200000 to 209999 | dd14e08 | 200303 and 202286, both [mistakes of the injector](final-check.md#the-earlier-checks) |
| 210000 to 219999 | f552376, which changes only the injector | None |
| 610000 to 619999 | 393c0f9, with the workload of mapped pages. Without the check of their extents, 4 of 30 seeds failed | None |

Seeds 4839 and 11435 were attributed to a bug by the same cycle of requests in their traces. A failed seed takes another path after
any change, so each fix of the system has a test. Those of bugs 9 and 10 failed without their fix, and
earlier forms of those of bugs 11 and 12 showed the symptoms below.

| # | Seeds | Symptom | Cause | Fix |
|---|---|---|---|---|
| 9 | 238, 4839 | Closing a client never finished | Releasing the segments closed each one that a pending write had just acquired | The release queues behind waiting writes. Scenario test |
| 10 | 8872, 11435 | Two directory renames aborted each other for 300 s | Each attempt held an intent for 1 s while it waited out a lease, and backed off for at most 250 ms | The backoff includes the attempt's duration. Scenario test |
| 11 | None | With nine nodes, filling a cluster neither finished nor gave `ENOSPC` in 300 s | The cleaner packed stripes for eight data columns. With seven, the remainder takes a padded row: by calculation 24% of a copy with 256 KiB zones, and 43% with 128 KiB. So each copy was a victim again | Stripes have the destination's width. Scenario test |
| 12 | None | A full cluster of ten nodes with a dead drive still had 20 degraded segments and none writable, 70 s after a third of its files was deleted | Partial copies used up the cleaner's reserve, and bug 11 made them larger than planned | While nothing is writable, a copy leases its whole destination or gives its empty segments back. Scenario test |
| | 831, 1030, 2783 | A node stayed down | A mistake in the simulator: ending the faults did not end a stall for a waiting command, so a starting node exited after 30 s | Waiting commands see the end of a stall |

The fixes of bugs 11 and 12 were not measured separately. Reserving for every copy was rejected without measuring, because each task
would hold two open segments. The first fix of bug 10 changed nothing: the client resends every 5 s, and its duplicates retried during
the backoff. The name's mutex is now held across the retries.

Crashes at a request's arrival did not show that the steps between requests were hit, so the coordinator, the participant and the
cleaner now emit trace events. In the first 6,000 or so seeds with them, each step of two-phase commit and of cleaning had at least 54 crashes, but
snapshot transfer only one. Random seeds do not show that opposing renames were in flight; `step_crashes.rs` does.

## Mutations

One full run of `tests/mutations/run.py`, with seeds 0 to 199 in four jobs, took about ten minutes. All 200 passed without a mutation.

| Mutation | First reported seed | Violation |
|---|---|---|
| `data-flush` | 2 | I3: a committed block was not flushed |
| `lease-fence` | 79 | I6: a sealed segment grew |
| `retry-fence` | 1 | A repeated request failed with `ENOENT` |
| `read-hash` | 15 | P5: a file had wrong bytes |

Refactoring later changed the text that three mutations replace, and nothing noticed, so `.ci/run` now checks that each applies. After their update,
seeds 0 to 59 of a development build caught `data-flush` (seed 2), `read-hash` (seed 2) and `relocation-check` (seed 7).

## Mistakes in the tests

- A scenario flipped the same bit in three columns and expected an error, but the read succeeded with
  the right bytes: two equal errors cancel in P, and the writer's hash confirmed the decode.
- The injector ended the faults of all drives after exceeding the tolerance. A zone that had died while open came back open, unknown to its node,
  and the drive then refused to open another. Now only the drives that it had failed return, and their nodes reload them.
- Seed 406928 crashed a third node again 77 ms after its restart. It was away for 4.7 s, beyond the profile's `lost_timeout`, so three nodes were lost and a read failed.
  Such a node now returns within 100 ms. Seed 404912 had the same symptom and was a real fault: a restarted node refused reads until the cluster map had a leader
  again, 16 s later. A read now waits for such a node.
- A crashed client left its fill files behind, so repair had no space. Its successor now deletes them.
- A misdirected write of a blank drive's label makes the node refuse that drive, which is correct and
  needs an operator. Labels are no longer damaged.

The simulator also showed that a data drive that stalls for 30 s while its node starts stays unused
until the next restart, and that a pooled narrow segment is widened only after its age limit.

## What one seed does

1. It starts 5 to 12 nodes, 2 or 3 shards and 2 or 3 clients. Data zones have 32 to 256 KiB and a
   node has 30 to 120 of them, so cleaning, snapshots and the open-zone limit occur within seconds.
2. It runs one or two rounds of faults under load. A round has two victim nodes: only they lose state
   or stay away for long, while any other node may crash and restart within 2.5 s. The next round
   starts once the cluster is healthy, apart from a damaged label, and every committed block is intact on its drive.
3. In 15% of the seeds, three to five nodes then lose their data drives or power, and get them back.
4. It stops the load, verifies every file and name, runs fsck, deletes everything, and waits until
   only open segments hold zones.

Each seed enables a random subset of the workloads and of the faults.

| Workload | Check |
|---|---|
| Write, fsync and rename onto shared names, also across shards | Each name is an atomic register of whole files (P1, P2, P3, P5) |
| Open, wait up to 6 s, read | The same, although the file was unlinked or the cleaner moved it |
| Appends from all clients | Each record is whole, in its writer's order, at most once, and present if flushed (I4, I11) |
| Overwrites, truncation and holes under `flock` and `fcntl` locks | One holder; the next finds the flushed changes and a prefix of the others (I4) |
| Write-backs of shared pages without a lock | Every flushed byte stays (P1, P3) |
| Racing changes of the same few names | fsck finds no orphan, loop or wrong link count |
| Files and directories moved into each other | Each entry is at exactly one path from the root (P2) |
| Bursts of cached lookups and listings beside renames | No client sees an earlier name or size than any other has seen (P2, P3) |
| mkdir, link, unlink while open, rmdir | Link counts, `ENOTEMPTY`, contents |
| Fill to `ENOSPC`, read, delete (10% of the seeds) | Contents; unlink needs no space |
| In every seed: a tree gets a quota during renames, and is removed and restored | The usage is exact, the limit holds, and each file returns whole, or is reported if the cleaner needed zones |

One operation in 25 gets a short timeout and may be cancelled midway.

| Faults | Kinds |
|---|---|
| Crashes | Power loss with torn tails, or a killed process: at a random time, before a drive command, at one of 34 steps of two-phase commit, allocation, cleaning, rebuild and snapshot transfer, of a leader, of the whole cluster |
| Clients | Crash, pause or isolation mid-stripe, also past the session timeout |
| Network and time | One-way and partial partitions, which deliver late; connection resets; node pauses; wall-clock steps |
| Data and metadata drives | Stall, dead drive, medium or head, failed writes, removal from the bus, dead and read-only zone, bit flip (also under a valid CRC), unreadable block, misdirected write, lost flush, old drive, empty drive |
| Administration | Draining a node, adding a shard |

An application may get only these errors, and only in an operation that began before their condition ended. A refused operation must have no later effect.

| Error | Condition |
|---|---|
| An expired session | Its client is silent for 28 s or more, and 4 s after that |
| `ENOSPC` | The live bytes and the reserve leave less than a tenth of the capacity or the largest write, or step 3 is in progress |
| `EIO` | Step 3 is in progress, and has taken three columns of that segment |

Every drive command is checked against the zone rules and the open-zone limit (P4). Twice a second, an
audit compares the segment tables with a record of the drives' commands that no fault touches:

| Invariant | Audit |
|---|---|
| I2 | The committed blocks of a segment's columns form codewords |
| I3 | Every column has flushed its committed blocks |
| I6 | A sealed segment never reopens or changes its length |
| I7 | A zone's header names its column, and no allocation is written twice |
| I8 | No referenced zone has been reset |

The simulator does not cover FUSE and the kernel's caches, TLS, file-backed and real drives, data races
between threads, drift between monotonic clocks, damage to the label in zone 0, or memory bounds (I12).

## Extended seeds

| Share | Extension |
|---|---|
| All | Some of: a broken link between a victim and a leader or a client; blocked ports; dropped large packets; a client link of 50 to 1,000 kB/s; a client silent for 8 to 27 s |
| All | Files and ranges are cloned, changed and removed. The quota tree and the 85% fill contain clones |
| All | After each repair, no small write, read or unlink may wait 5 s, unless the cleaner needs zones |
| 50% | Dead data drives must be rebuilt before they return, and damaged metadata drives recover without a restart |
| 5% | 10 to 20 replicas on each metadata drive |
| 9% | The cluster is kept 85% full, on 168 zones for each node |

## Liveness seeds

With `--liveness`, a seed fills 12 or 16 nodes to between 10% and 90%, and then replaces, reads and flushes files. In each of four rounds, up to two nodes get a slow link,
slow drives, pauses or partitions, either throughout or with a period of 0.1 to 10 s. The seed fails if a call returns an error or takes over 5 s.
`cargo test` runs four seeds. Depending on the build, some of the seeds 0 to 49 fail [at 85% or more, beside two nodes that are nearly unusable](bugs/K19-writers-stall-beside-slow-nodes.md).

`checkpoint_faults` times checkpoints and restores under random pairs of all fault kinds but packet loss. `SHINGLEFS_TEST_SEED` selects its seed, and `SHINGLEFS_TEST_LOG` a log level.

## Model check of fences and sealing

`crates/sim/tests/simulator/fence_model.rs` explores all states of one segment with two columns, two blocks and three epochs, with late and repeated
requests and deposed leaders. It also confirms that it finds a violation without the drive's epoch check, without the comparison of the columns'
lengths, and with commits to a sealed segment. It is a model, not the production code.

## Seeds 10200000 to about 10200630

They ran on a build just before 8f5a3cba, and the run was then stopped. Five failed.

| Seeds | Violation | State |
|---|---|---|
| 10200006 | A resumed segment copied parity with a flipped bit under a valid CRC (I2) | Fixed: that column is computed. The seed passes, and has no directed test |
| 10200095, 10200313, 10200449 | One zone is never freed. In the first two, a node rereads two unreadable blocks every 5 s, by their size and interval those of its commit marks | Fixed (K416, [lost-state.md](lost-state.md#unreadable-marks)). The three seeds pass |
| 10200465 | After 37 s of silence, a locked writer gets `WriteConflict`, where the model permits only an expired session | The model was too narrow. Seeds 10300004 and 10300129 of 3efab005 showed the same; in the first, the host's sessions had expired during the call. That is the documented drop of writes after a cut-off of 30 s, and the model now permits it for the locked file, after a session has expired. A first version permitted it in all workloads, which a review found to hide a false conflict on a file with one writer |

## Seeds from 10300000 and 10400000

| Code | Seeds | Failures |
|---|---|---|
| 3efab005 | About 200, from 10300000 | Three with the write conflict above. 10300083 was a deadlock of durable stripes that held the space of an earlier one, which 83dfd915 fixes. 10300097 exceeded its timeout on the overloaded host, and passed alone |
| 88db1097 | 621, from 10400000 | None. 14 further seeds were stopped unfinished |
| 88db1097, `--liveness` | 0 to 49 | Seed 38 ([K19](bugs/K19-writers-stall-beside-slow-nodes.md)) |

**The planned 5,000 seeds did not run.** A seed takes about 20 CPU seconds, so they need 28 core-hours, and the host's cores went to the test suite. The profile is flat: no function takes over 3.1%.
The second run used a profile-guided build with mimalloc, whose gain was not measured.
