# A test suite that can fail, in less time

## Markers

62 scenarios were marked as expected failures. Any exit status but 0 satisfied the marker, and 49 of them could also pass, so no result failed them.
One run of a4452cf6 showed the cost: `voters/rename_survives_two_former_hosts` ended in a `TimeoutError` and counted as its bug.

A marker now names its violation with a regular expression. Each violation is printed on its own line, and all must match.
A race keeps a marker that also accepts a pass. Repeating such a scenario until the race occurs was rejected: 10 of the 49 did not show theirs in that run, and a repetition has no bound.

## Time

CI took 33 minutes. Each scenario of a4452cf6 was timed once, 20 at a time on 32 cores, beside compilers that raised the load average to 130.
The CPU time includes the cluster's processes.

| Figure | Value |
|---|---|
| Sum of wall times, 506 scenarios | 14,900 s |
| Sum of CPU times | 11,700 s |
| The shortest scenario, which is about the start and removal of a cluster | 1.7 s |
| Scenarios under 6 s; over 70 s | 149; 47 |
| The longest | 397 s |
| Scenarios without a marker that failed at that load | 0 |

| Option | Effect by these figures | Decision |
|---|---|---|
| One scenario for each core instead of each second core | 15.5 to 7.8 minutes | Tried with 28 at once beside other work, on a host that stole 40% of the CPU. At a load average of 330, `status` did not answer in one scenario |
| Two scenarios for every three cores | 15.5 to 11.8 minutes | Tried on that host. Two of the first 166 exceeded a timeout, while serial `fsync`s of a4452cf6 and of this commit both took 120 to 150 ms |
| One for each second core, less the stolen share | None; slower on such a host | The scenarios took 29 minutes and CI 50. Replaced |
| One for every five cores, and more while half of the CPU time is idle | Scenarios that wait overlap, and those that compute do not | Done. One for every three saturated a host that stole 45%, and the fill of `K102` exceeded its 120 s |
| The slow scenarios first | Removes a tail of up to 6.6 minutes | Done, with seven others after each. The 28 heaviest at once gave six timeouts |
| Share clusters between scenarios without faults | At most 1.7 s each: under 6% of the sum if all could share, or half a minute. Some fill the cluster, set quotas or read its counters, and a shared one would make results depend on their order | Not done |
| Replace the remaining sleeps by conditions | The CPU time alone needs 6.1 minutes on 32 cores, so all sleeps together cost at most 1.7. Many wait out a timeout to show that nothing happens | Only in scenarios that are changed anyway |

The wrong guess was that starting 509 clusters dominates, and that the scenarios need idle cores.

The end-to-end tests wait for the disk: beside compilers, 93 threads were blocked on it, and the tests of full clusters had not ended after 13 minutes. They now use tmpfs where it has the space.
Two had failed in that run, `adding_draining_and_removing_nodes_…` and `light_writers_share_open_zones_…`. Their messages were lost when the run was stopped, and both passed on tmpfs.

## Three failures of 532 on a loaded host

| Scenario | Cause | Change |
|---|---|---|
| `faults/reads_succeed_after_swapped_addresses` | It took a voter of the map and two of the shard as three nodes. After voters had moved, two could be the same node, which then got another's address. Logs of four runs showed shared voters in 19 of 23 rounds | It chooses three distinct nodes, and the same ones as before while the groups are disjoint |
| `recall_passes_waiting_readahead` | A read completed that should wait for a paused mount. Not reproduced in 12 runs. The probable cause: `kill` returns before the threads stop | The harness waits until they have stopped |
| `appends/unknown_callers_do_not_stall` | The product: K174 | |

## The byte model

Its four workloads pass on a local filesystem (165 seeds), and a4452cf6 fails seed 0: an append that is buffered on one mount lands after another mount's later `fallocate`.
With range leases, 60 seeds passed in 472 s at a load average above 300. With faults, 590 s showed no violation, but the 60 seeds did not end within the timeout. CI therefore runs 16 seeds of each.

## Overload

With 48 and 84 workers beside compilers, at load averages of 250 to 380, `status` missed its 4 s and fills missed their timeouts. Under that load a fill of 75 MB took 21 to 23 s, and 21 to 24 s
with the binary of 715c6151, so the product was not slower. Each node has its own scheduling group, while a test's commands share one with the simulator; the simulator therefore runs at the lowest priority.

A build of the binary costs 30 CPU minutes at `opt-level` 1, and `cargo build` shares none of it with `cargo test`, whose features differ. One crate took 125 CPU seconds, 89 without local LTO, and 26 at level 0.

## Byte model

`tests/regressions/byte_model` changes files through two processes on each of three mounts, and compares every byte with a model. No call may fail.
A seed selects one workload and its calls; their timing varies between runs.

| `--workload` | Calls |
|---|---|
| 0 | Writes, appends, stores, truncations and holes, one at a time on any mount, without locks or `fsync`. Their order decides |
| 1 | The same under a contended `flock`, `fcntl` or open file description lock, beside a reader without it |
| 2 | Concurrent writes, stores and holes in interleaved rows of a growing file |
| 3 | Concurrent appends, beside stores to the file's last page |

```sh
PYTHONPATH=tests/regressions python3 tests/regressions/scenarios/model/files_match_byte_model_under_faults.py --first-seed 1000 --seconds 3600
```

`files_match_byte_model_under_upgrades.py` upgrades the mounts continually. `files_match_byte_model_under_worker_kills.py` kills `--seed-count` workers under a contended lock: only a call on such a mount may fail, and no loss may go unreported.

That variant kills or pauses up to two nodes, or pauses or isolates a mount, for up to 7 s at a time.

## Parser fuzzing

These tests mutate valid input from fixed seeds; they are not coverage-guided.

| Parser | Test | Inputs |
|---|---|---|
| RPC frames, on both ends | `crates/rpc/tests/rpc/malformed_input.rs` | 6,000 |
| Data blocks | `crates/erasure/tests/format.rs` | 2,000 |
| Labels and zone headers, with a valid checksum | `crates/zone/src/record.rs` | 20,000 |
| Raft log records and replay, with valid checksums | `crates/replication/src/store/fuzz_tests.rs` | 5,000 |
| Raft log frames | `crates/replication/src/store/tests.rs` | A bit flip and a read error in every block |
