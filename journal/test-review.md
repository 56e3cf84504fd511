# Review of the tests that two rewrites changed

A rewrite may drop a test only together with a guarantee that the contract gives up. This review, by someone who wrote neither, covers the FUSE rewrite (1b6fa29) and the stripe grants (8881a29 to 25ec77f).

## FUSE

| Test or change | Verdict |
|---|---|
| The three tests of `RWF_APPEND` and `RWF_NOAPPEND` | Given up |
| The `untraced_*` variants | Equal to their originals, now that no mount traces |
| A directory's lease beside a thread that resumes late | Needed `/proc`. The name stays stale for as long as the thread was delayed |
| Cached reads that race with a truncation: one test replaced, one accepts `EINTR` | Needed the mount's calls on its own files |
| The reader of a truncated log, forced to `O_DIRECT` and to retry | Weakened without need from Linux 6.6 on. Restored, and it passes |
| Appends of several requests are not split | Given up above 1020 KiB. A smaller `writev` of over 256 buffers can split too, which misses the aim: a request does not say whether it is its call's last |
| Growth waits for a preempted reader, now inverted | No call may wait for another process. It misses the aim that no follower sees zeros |

A cached read takes its page, then loads the size, then copies, and sends no request. If another thread raises the size in between, the page's padding becomes data. These options were reasoned, not built:

| Option | Why it fails |
|---|---|
| Store the new bytes into the page | The notification raises the size before it copies |
| Wait longer than 15 ms | No time is enough, and appends pay it |
| Bypass the cache for every file | Before Linux 6.6 that forbids shared mappings, and later each `mmap` drops the pages |

So the race remains for a handle that was opened on an idle or bulk-written file, and for all readers before Linux 6.6. The slowest appends beside such readers, of 174 ms at a load of 60, were not measured again.
Their likely cause is that the invalidation needs the page's lock, which a preempted reader holds.

`tests/kernel/run-posix` passed at 96bbe8a on Linux 6.1 and 6.12, in one run of each: 69 tests in 993 s and 1,107 s. It skips the test of stalled writers, which must control the nodes.

## Stripe grants

| Test or change | Verdict |
|---|---|
| Pooled segments, held space, seniority, the adaptive target, `release_segments` | Gone with their mechanisms; order and pacing have new tests |
| Every drive's share of parity columns | Lost. Restored with a statistical bound, because columns are now shuffled instead of counted |
| The cleaner beside slow drives | A new wait of 5 s let the drives be listed before the timed copy. The copies before that wait are timed again |
| Writers while open zones are exhausted | Inverted, since light writers no longer exhaust them. Restored in the simulator, with eight shards on eight slots |
| A drive without an open-zone slot is a last resort | Nodes now refuse the bind; covered by the tests of open-zone pressure |
| `segments.rs`, `step_crashes.rs`, `scrub.rs`, `scenarios.rs` | As strict or stricter |

## Tests that fixes changed

A model-run review of changed tests from 15e23cc to 9a9c77e, by a reviewer who wrote none of the changes. "Sound" means looser, because the old expectation was wrong or not promised.

| Commits | Test | Verdict |
|---|---|---|
| 15e23cc to 5349e9c | The simulator's condition for `ENOSPC` | Looser without a reason. `statfs` shows no space whenever writers get `ENOSPC`, so a stalled cleaner (K80) excused itself at any fill. It now counts the live bytes. The 14 filling or 85% full seeds that were run pass |
| | `name_race` | Too loose: one incomplete file excused every racing call. Now only a rename or link |
| | `locked_file`, `close_client` | Sound: a file can be truncated after dropped writes, and `close` reports those. Both need a permitted cause |
| | Two tests of `dropped_writes` | As strict. Their setup now forces the drop, and a new test covers the kept write |
| | `K143` | Sound: a short count is valid, and exactly those bytes must be committed |
| | `K156` | Sound: an import merges a directory and deletes nothing from it. Files are compared exactly |
| | `coherence/buffered_write_keeps_later_change` | Sound: a write and then a truncation leave the written bytes. It accepts `ESTALE` in all four cases, which a change of leader permits |
| | `K23`, `K56`, `K68`, `PagedMap`, `write_history` | As strict or stricter |
| 80f5a26 | `posix::namespace` | As strict; a function moved |
| 5349e9c to bf38db4 | The ballast shrinks above 90% | Sound: the rest of the cluster is then at its limit for `ENOSPC`. A stall of K18 that only a deletion ends goes unnoticed above 90%, and one sample without space starts the 20 s |
| | `simulator::trash`, `simulator::cleaner`, five allocator tests | As strict or stricter. The drain now has to wait one column earlier |
| bf38db4 to c6d7d2b | `K33`, `credentials/returning_node_learns_revocation`, `K183`, `truncation_is_remembered_for_longer_than_other_changes` | Stricter. The three scenarios fail on bf38db4 |
| | `K181` | Sound, and it fails on bf38db4. It does not notice that the descriptor's inode number changes with the restore |
| | `is_unrepairable_trash` | Sound: only recorded damage of trash, and only if no node can take the column |
| 0f54078 | `racks/exceeded_limit_is_not_healthy`, two rack tests | As strict. 35b4d6b undid the change, and restored the earlier tests |
| 2f3e631 | The POSIX test of `protected_regular` | Stricter: it compares both results and the content |
| a80a2dc | `mappings/late_stores_leave_rewritten_checkpoint` | Unchanged, but the write-back every 2 s ended its conflict during its 6 s wait. It now also runs without that wait |
| 51aa33e | The simulator's wait for repair | Outdated: faults hit a metadata drive's second label, which scrub now reports and only an operator replaces (seeds 10200032, 10200040, 10200060). The wait accepts that one problem, for a node whose label was hit |

## Tests that were run without their fixes

A second model-run review, of 5349e9c to 04a95b5, by a reviewer who wrote none of the changes. It ran each test on a build in which only its fix was disabled, at a load average of 150 to 300 on 32 cores.

| Commit | Test | Verdict |
|---|---|---|
| a6a7f96 | `K211` | Stricter. Without the comparison of cluster ids, the new scenario fails and the old one passes |
| c97a1bf | K222's `moved_columns_of_drives_that_return_during_the_restore_are_found` | As strict, but it passed without the fix: it paused two of the three returning nodes, and the third column was rebuilt. It now cuts the links between the map's voters and compares the columns. Each of those changes makes it fail |
| 4006173 | `K270` | As strict, but it passed 3 runs without the fix and 2 on 5349e9c; so did all 4 runs of the old version. A new simulator test takes up to 7.1 s without the fix and 50 ms with it. Since K273, the scenario checks the duration too |
| 8451cd5, 0f0d698 | `K3` | As strict: a function moved unchanged, and two scenarios are new. Only read |
| a268588 | `drain_waits_until_a_returned_node_has_restored_its_blocks` | Stricter: two more cases. Only read |
| a80a2dc | `mappings/write_to_dirty_page_keeps_remote_rewrite` | It failed all 5 runs without its fix, but only because the first write-back comes up to 1 s late. It now has three more, shorter rounds; three of the four fail in each run |
| | The two `K161_late_stores` scenarios | Each fails without its fix |
| | `K81`, `quotas/accepted_extension_stays_mapped` | The periodic write-back can clean their pages. Both also pass without it, so it hides no failure. They were not run without their fixes |
| | The other scenarios with mappings | None waits between a store and the call that needs its page dirty. Only read |

A third model-run review, by a reviewer who wrote neither, read the test changes of e7486e5 and 9c264e3. Those of K161, K222 and K270 are at least as strict as before. It did not run them without their fixes.

## Changed scenarios, and lines removed since 2004859

A fourth model-run review, at c6e99a0, by a reviewer who wrote none of the changes. It ran the scenarios, and only read the Rust code.

| Test | Verdict |
|---|---|
| `times/git_sees_no_change_after_clone` (c6e99a0) | Wrongly looser. A permanent hang still fails it, but it passed with all nodes paused for 205 s. A limit of 60 s without progress of the clone fails that run, passes without the pause, and still finds K74 on 2004859. The scenario now has that limit |
| `repair/drain_keeps_deleted_file_in_undecodable_codeword` (5a5a230) | As strict: its check is unchanged. On 5349e9c it failed 3 of 4 runs, and the old version 2 of 4. Its setup now retries after any error of `file-info` |
| `K202`, both `K203` | New in b11cfb0 and unchanged since. Each fails on 5349e9c and passes on c6e99a0. They use only `flock`, so none covers the `fcntl` unlock whose error dfcd62c removed. The one with a lowered quota checks nothing if the write commits before that command |
| `workload/mod.rs` | Stricter: a cause excuses an error only while it lasts, and nothing excuses `CrossesQuotaTrees`. Sound: any profile may get `ENOSPC` while it is nearly full, and `close` may report writes that were dropped for a permitted cause |
| `workload/tenant.rs` | Stricter: one transient error is excused instead of five kinds, renames must succeed, and the trash may vanish only if zones were needed. Sound: the same rule for `close`, over the whole run |
| `workload/checkpoint.rs` | Stricter: a refused change must have no effect, and a fill's error is checked when it occurs |
| `check/logs.rs` | As strict for complete reads, where equal positions and sizes that never fall imply the old prefix rule. Stricter for reads with unreadable ranges, which it skipped |
| `driver/scenarios.rs` | Stricter: no scenario is gone, a paused mount is excused only for a session's errors, and files without a segment on all three victims must stay readable |
| `injector/faults.rs` | Stricter: no fault is gone, the exemption of a silenced client ends, and some profiles repair a metadata drive without a restart |
| `lost_blocks.rs` | Stricter: on ten nodes it also checks `lost_bytes`, and both cases check the loss again after the node's removal |
| `metadata_recovery.rs`, `quotas.rs` | As strict: the removed lines are imports, signatures and calls that moved or gained arguments |
| `replica_digests.rs` | New since 2004859. Its only later change moved two lines into a function |

## Range leases, credit and node confirmation

A model-run review of a4452cf6 to 2642d2d6, by a reviewer who did not write the changes. It only read the tests, and ran none.

| Test | Verdict |
|---|---|
| Three `K41` scenarios with a quota | Unchanged, but `write` now fails itself, so no deferred error arises. Only the simulator still rewrites a file after a drop |
| `K40_directory_rename_ignores_lost_writes` | The same. No scenario has a directory's rename whose own commit fails |
| `K104`, `K139`, `errors/read_returns_accepted_writes`, three more `K40` | They no longer reach a drop. `errors/dropped_writes_are_not_published` and the ported `K42` scenarios replace them. The former has no call that must succeed, so the fence of its lost lock could also cause its `EIO` |
| `K141_lock_of_reader`, `K173`, `K186`, `K201`, `refused_write_stays_visible_and_commits_once_it_fits` | Sound: no accepted write is refused. The scenarios now demand that it commits; the simulator test is gone |
| `simulator::dropped_writes` | The same assertions, but the drop is injected into the client instead of caused by a shard |
| `K137`, `K283`, `K310` | Sound: the second writer now waits for the first, so their old interleavings cannot occur. The content checks are unchanged. `K137` has 130 s instead of 70 s, for the end of a session |
| `late_writes`, now `range_leases` | Sound: an isolated holder gets `ESTALE` in two cases that succeeded, because the conflicting call now outlasts its session. Only `K137` heals a partition while a recall waits |
| `K291` | Looser. It cuts off two of five voters instead of the elected leader, so it reaches its trigger only if one of them wins |
| `space/statfs_counts_segments_of_idle_shards` | Looser, with the promise: it demands what `statfs` showed less one segment, and at least 40% of the capacity instead of 75% |
| Seven allocator tests of `ENOSPC` | Sound: a writer now waits for a slow cleaner, which `admission.rs` checks. Nothing bounds that wait |
| `rack_full_of_garbage_starts_cleaner_and_delays_writers` | Narrower: its racks are now equal, so garbage in the smallest of unequal racks is not covered |
| `unnamed_files_join_a_later_tree_and_keep_its_inode_limit` | Narrower: the creation now fails, and a link above the limit is tried only across shards |
| Markers | All are stricter than before, when they accepted any failure. `K96` still accepts wrong bytes, `K20` any error, and `K102` any other violation beside a stall. A possible violation that stays absent gives no warning |
| `scripts/test` | Looser: if listing the test targets fails, it skips most integration tests and passes |

The other changed tests are as strict or stricter, and the deleted unit tests of change histories, reservations and clocks went with their mechanisms.
The simulator's workloads are unchanged: they still excuse `ENOSPC` from `fsync` and `close`, so only `simulator::credits` checks there that an accepted write commits.

### Later changes, up to d7444985

The same reviewer read these. The gaps in the coverage of K40 and K41, the markers of K20 and K96, and `scripts/test` have been fixed since the section above.

| Test | Verdict |
|---|---|
| `voters/map_leader_serves_after_changed_addresses` | Accepts a regression: the cluster had to serve unaided, and now needs the new addresses in `seeds` |
| `mappings/extension_keeps_reread_page` | Accepts a regression: `fsync` may return `ESTALE` in any number of rounds. Lost bytes still fail |
| `voters/rename_survives_two_former_hosts` | Its named stall skips the check of the rename |
| `quotas/waiting_writes_leave_write_buffer` | Has a marker again |
| `recovery/old_plan_accepts_no_new_loss` | Keeps its assertions. Its new setup was not run without its fix |

## Changes with the rejoin state machine, the end lease and the metadata copies

Reviewed by reading the diff from 715c6151 to c417ddeb, by a model that did not write them.

| Test | Verdict |
|---|---|
| The two power-cut tests of `lost_state.rs` and `metadata_drives.rs` | Stricter: they waited for the removed timeout, and now require a restart within 5 and 20 s |
| `mappings/spill_file_is_encrypted` | As strict. It now also writes, because a read alone no longer creates the file that it inspects |
| `accepted_write_commits_after_its_quota_is_lowered` | As strict. It lost its append group, and still asserts that the write is uncommitted when the quota falls |
| `write_waits_for_a_close_that_it_has_overtaken` | Stricter: the release is 20 s late instead of 150 ms |
| `shards_agree_again_after_one_has_lost_changes_that_span_both` | As strict. It damages the copies that a new cluster now has |
| `checkpoint_faults.rs` | Its fault kinds moved to the library; the limits are unchanged |
| The scenarios of K3, K4, K20, K63, K174 and K276 | Stricter: their markers are gone |

A second model read the later changes. It found two not as strict. The monitoring test's unbounded retry is now a wait of 5 s, only after the map leader's death.
`two_lagging_voters_add_one_flush_…` has a limit of 35 ms instead of twice its baseline, which varied from 10 to 19 ms with the timing. The changes of K56, K128, K303, `read_errors.rs` and `seeds.rs` keep their assertions.

`locks/lost_lock_fences_untraceable_holder` failed one of four runs under load, also with 715c6151. Its last store raced with the holders' exits, and a mount without `CAP_SYS_PTRACE` fences
every process that it cannot inspect until then. That variant now waits for the fence to end. Nobody else has reviewed this change.

## Waits, limits and the admission of scenarios, up to 7d834c5e

A model-run review, by a reviewer who wrote none of the changes.

| Change | Verdict |
|---|---|
| c2972cdd: `locks/lost_lock_fences_untraceable_holder` waits for the end of the fence | Sound. The manual lets such a mount fence every process that it cannot inspect while a holder lives. The holders' stores are checked before the wait, a fence of over 30 s fails, and `K182` itself does not wait. Only read |
| 32e9deda: `appended_records` replaces `append_groups` | Stricter in its cases, but a read beside an open record got 10 s instead of 1 s, which would accept the 3 s stall of K174. It has 1 s again, and passes. The old read of a remote append inside a record cannot occur, because that append now waits |
| ff4628e4, 0d414480, 7e93befa: scenarios start by idle CPU time | As strict: each scenario runs, with the same verdicts, and its timeout starts after the wait. The host is less loaded, so races that need a preemption get fewer chances |
| a48bd654: 35 ms in `two_lagging_voters_add_one_flush_…` | Looser: the medians are 10 to 20 ms, so three more flushes of 4 ms would pass, where the old limit was 20 ms. That one followed the median's noise. The lower quartile, at 9 to 19 ms, now has a limit of 22 ms as well |
| A directory's rename whose own commit fails | `errors/directory_rename_fails_after_failed_commit` covers it again, with a store that exceeds a quota, in a plain, a moved and a linked file. It was not run without the fix |

The same reviewer read these later changes.

| Change | Verdict |
|---|---|
| edb01712: the test of selective reads pauses before its `close` | Stricter: it now counts the prefetches that the `close` had cancelled |
| 6ea54501: `repair_stays_within_budget_in_every_window` | As strict for a share of 30%. The default is now 60% on purpose, and has bounds as narrow |
| 5397f415: the tests of TTLs use a mount that caches attributes | As strict for that setting. The default mount has part of the cases, and the late reply also meets a killed worker |
| d145a21c: niced processes count as idle | It changes no verdict |
| 17fb6903: the audit accepts `the cluster is full` above 85% | Sound: waiting or refused writes still fail |
| 17fb6903: the ballast shrinks beside a large reserve | Too loose as committed: the reserve is the cluster's own figure and had no upper limit, so a fault that inflates it would excuse itself. The seeds needed 17%, and a limit of 20% was proposed; ba2c57fd does not have it |

## Dropped writes that committed early

Three scenarios of `errors/` created a file, reopened it and wrote to it, and then paused the mount. In 6 of 24 runs the write had committed within 20 ms, under its lock and so correctly.
With the file created on another mount, 24 of 24 runs kept it buffered. The assertions are unchanged.

## Three fixes that their finder wrote

A model-run review at 3efab005, by a reviewer who wrote none of the changes.

| Change | Verdict |
|---|---|
| b7639935, the fix of K480 | Sound. A range counts as local only if this mount has committed it under the extent's own, latest version, and both of its bounds err toward dropping a page. Only read |
| 591ad3dc, the fix of K482 | **Incomplete.** It kept the refills in a queue of 256, so 256 further fills of the file brought the lost write back. That is [K570](bugs/K570-many-fills-displace-refill.md); its reproducer failed at once, and passes on 45bad60f. A random load of writes, stores and fills did not find it in 60 s |
| 75fc9c81, the fix of K483 | Sound. The condition uses only replicated state, and a join before the expiry has no later version than the holder's. Only read |
| `test_scenarios.py` since ee7e6dfa | As strict. All 557 scripts moved, the 26 markers are still on the first line, where alone they count, and each slow script exists. A marked script now needs one of its ids in the manual |
| edb01712 | Stricter: it counts more wasted reads against the same limits. Its time limits no longer include the `close` of a read-only file |
| K140's `locked_pid_file_leaves_writes_buffered` | Stricter. Any commit now fails it, where 3,000 fast ones could pass in 3 s, and the pid file has the size of a database page. It has 300 writes, so it would miss a commit that comes only after 2.4 MB. Only read |

## Changed tests from 3efab005 to 88db1097

The same reviewer read every removed or changed line of a test. The Rust tests grew from 1,068 to 1,101. One was renamed, and one moved from users to streams with its mechanism. No scenario or marker was added to excuse a failure.

| Test | Verdict |
|---|---|
| The simulator's `WriteConflict` (f04f8a34) | Too loose as first committed: after a long silence it excused a conflict in every workload, also on a file with one writer. 0772151f permits it only for the locked file, and for the client's `close` in a profile with one. That is sound, although it does not check that another host has written |
| `byte_model/worker_kills.py` (K443) | Stricter after a failure, since it waits for the successor and no longer excuses every later error. Sound in ignoring one `fsync` after a loss that only `close` has reported. The manual's sentence changed in the same commit, but K104 had made that rule long before |
| `byte_model/worker.py` | Sound: `SIGBUS` counts as a failed call, which still needs a kill since the file's `open`. It does not check that the page lies in a dropped range, and no more does it for `EIO` |
| `cached_attributes_of_sealed_file_end_with_unseal` | As strict, on a mount with the setting that it now needs. A new test covers the default |
| `one_write_class_gets_three_quarters`, `write_classes_get_equal_shares_…` | Looser, with the policy: the cleaner now has a budget of 15%. The first has repair in its place, and the second allows 27% instead of 29%. A new test bounds the cleaner's share beside writes to 15 to 25% |
| `estimate_follows_idle_time_…` | A range of 230 to 260 ms replaces exactly 166, because the estimate now follows the recent rate. Half of the test's pace is 250 |
| `writer_without_a_pause_leaves_the_last_segments_to_a_burst` | As strict: it still fixes the delay to one tick, now at 3.1 s instead of 0.6. No test reaches the new limit of 10 s |
| Two tests of `select_generation` | As strict, on both sides of the new threshold |
| `checkpoint_keeps_its_limit_if_the_successor_…` | New, and ignored because K430 is open |
| 19 scenarios with shared helpers (419e146d), `padded_records_do_not_stall`, the tests of the shard's state, of relays and of the benchmarks | As strict or stricter. Statements moved, or use the new accessors |

The fix of K416 (d71b693d) was only read, and is sound. A delegate or a node without replicas resets the unreadable zone unconditionally, which equals a replaced data drive.

Two tests of leaders' handovers had been committed in a form that failed, and were changed after 88db1097. Both changes were only read.

| Test | Verdict |
|---|---|
| `own_link_is_slow_only_after_a_second_stall` (ecc5625a) | Sound. It first records a second of normal replies, and keeps both assertions. Stalls in a link's first samples are not covered |
| `leaders_rarely_hand_over_if_all_voters_pause_in_bursts` (feea5404) | **Looser.** It failed with three new terms, and now allows two handovers and any number of elections. A pause beyond the lease must cause an election, so the old limit was wrong, but a fault that causes needless elections under pauses would now pass. It is stricter in counting the handovers of all groups, and the variant with slow links still limits the terms |
