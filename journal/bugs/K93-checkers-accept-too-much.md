# K93: assertions were dropped, and checkers accepted what the promises forbid

## Found by

A model-run review of the tests' history up to 2004859.

## Symptom

Tests passed beside known defects. One cause of an error excused that error for a whole seed.

## Cause

A failing check was relaxed, and the defect became a documented limit.

## Fix

### Tests that had been weakened or deleted

| Item | Result |
|---|---|
| Reads that race with a rewrite were discarded | Restored as `coherence/cached_read_beside_rewrites_has_no_zeros`, which checks each read. The POSIX test checks what they leave in the cache |
| One failing seed in 700 was accepted | `repair/completes_on_full_cluster` has that case. Some extended seeds at 85% full still fail in that way |
| Three tests of `RWF_APPEND` were deleted | Restored as the `K1` scenarios |
| CI ran only passing liveness seeds | `faults/writers_continue_beside_paused_nodes` has the failing case |
| Repeated faults outran the cleaner in a benchmark | No assertion was dropped; the defect is K22 |
| A drain without a spare node no longer checked `lost_bytes` | Restored as `repair/drain_without_spare_node_loses_no_further_bytes` |
| The audit hid wrong parity that a move had copied | Restored: the exception is deleted, since K9 is fixed |
| A killed process got 40 s to exit; the test of handled signals was deleted | Restored: 10 s in `outage`, and `signals/handled_signal_fails_no_call` |
| The control-plane benchmark ran without relays | Restored with K21. Its mounts still connect eight at a time, so a mass remount is not measured |
| `EXDEV` was accepted after a root quota | Restored: it is never accepted, even during the scan |
| The test of a late directory lookup was deleted | Restored as `names/old_directory_name_is_gone_for_starved_thread` |
| Large appends could be split | Restored as `appends/large_append_is_whole` |
| Reads could return `EINTR` without a signal | Restored with K13 |
| A rename could have two winners | Restored with K65 |
| The limits of `getcwd` and `..` left the manual | The `K6` scenarios check both |
| Two silent nodes are not rebuilt in the grace period while space is scarce | Allowed: their data is not lost, and [maintenance.md](../../docs/internals/maintenance.md) states the rule |
| Thresholds of `ENOSPC` were lowered for 64 zones | 91.5% is allowed, because the reserve is larger there. Churn at 85% with a node down is restored as `space/churn_continues_with_node_down` |
| fsx got 50 MiB of free space instead of 20 | Unchanged: it checks contents, and fails unless the cleaner runs. One run with 20 MiB passed |
| Crashes of the cleaner, and directory exchanges, ran without the trash | Restored. Tests that time the return of space still turn it off, because it would keep that space |
| `cleaning-*` ignored the trash's segments | Restored: they are purged before the reader with old locations reads |
| A failed restore was accepted in every seed | Restored: only if the cleaner needed zones since the removal |
| The check for leaked zones purges the trash | Allowed: the retention is 24 hours. The simulator's `trash` tests check expiry and yielding |
| A restored tree had 20 files, and no link counts of directories | Restored: 200 files, and exact counts. They had lagged until an `open`, as promised |
| A second restart verified only a sample | Restored with K8 |
| `utimens` beside buffered writes was not durable | Restored in the simulator's `creation_lease` tests |
| `light_writers_share_one_segment` got smaller requests | Allowed: open segments follow the backlog, which the next test asserts |
| Exhausted open zones were tested without failed nodes | Restored: two nodes lose power with the client |
| Defects were only recorded in the journal | They are K7, K22, K23 and K24 |

### Results that the simulator accepted

| Item | Result |
|---|---|
| `ENOSPC` at any time in a filling seed | Restored: only if `statfs` showed under a tenth as available during the operation |
| `EIO` and `ENOSPC` on any file, once the tolerance was exceeded | Restored: only during that outage, and `EIO` only for a segment with three columns on its nodes |
| An expired session, until the client's restart | Restored: only in operations that began within 4 s of its return, or earlier |
| The tenant's timeouts and lost leaders | Restored: only the 30 s timeout of an administrative command is accepted |
| A refused operation could take effect later | Restored for renames, removals and appends. The next holder of a lock already checked overwrites |
| Any error passed for the lookup of a renamed name | Restored: only `ENOENT` |
| No client was silent for 8 to 28 s, or cut off from a node for over 8 s | Restored in the extended seeds |
| A third node that crashes twice returns within 100 ms | Allowed: it would be a third lost node under a seed's grace period of 4 s. 15% of the seeds take three to five nodes away |
| Dead drives returned before the check of repair; metadata damage always got a restart | Restored in half of the extended seeds |
| The audit starts a scrub when it knows of damage | Allowed: the scrub period is 30 days. The `scrub` tests check the unaided case |
| A segment with a loss had no check of its codewords | Restored: only the lost blocks are skipped |
| A call could take 300 s | Restored to 5 s on a repaired cluster, in the extended seeds. Stalls during crashes are allowed |

### Results that the fault test accepted

| Item | Result |
|---|---|
| A refused operation could take effect later | Restored for `ENOSPC`. After `EIO` that is allowed |
| Any errno on an exempt mount | Restored: only those of a dead mount or of an expired session |
| `EIO` on any file in `three-*` | Restored for a quarter of the churned files: only with a segment on all three nodes |
| A log with an unreadable range was not checked | Restored: each readable byte has a position, and missing records must fit into the gaps |
| Lock calls had no limit | Restored: 5 s for an unlock, and for a lock after the previous unlock |
| No scenario was 85% full or met `ENOSPC` | Restored as `full-cluster` |
| CI runs one scenario, and no older kernel | Unchanged: they do not fit into CI's time limit |

### Flaky tests

| Test | Result |
|---|---|
| `elections_become_rare_…` | [K220](K220-deposed-leader-waits-for-seconds.md) |
| `waiters_get_lock_in_arrival_order` | [K25](K25-lock-order-after-failover.md) |
| `voter_with_full_drive_is_unhealthy_…` | Cause not found: it passed with each of the seeds 0 to 600 |

## Cost

Extended seeds take longer.

## Tests

`checker_validates_the_readable_parts_of_a_log`, `refused_operation_has_no_later_effect` and `exemption_permits_only_the_errors_of_its_fault` reject bad histories.
On the code of 15e23cc, the stricter simulator rejects seed 5 for K12, and seed 13 for `ENOSPC` with 20% available.
It also rejected three temporary mutations: a write that waits 20 s, and a rename and an append that take effect despite `ENOSPC`.
