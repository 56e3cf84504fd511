# Are the tests as strict as before?

A model-run review of 7321e86e to 335ab598, by a reviewer who wrote none of the changes. It read the tests that lost lines, in the whole range and in each commit, and restored earlier losses.

## Tests of 7321e86e that changed

| Test | Verdict |
|---|---|
| `write_burst_takes_three_quarters…` | **Weaker**: it skipped the readers' burst. The old start is a second case, whose writes get 3/4 of the time beyond `MAX_BURST_TIME`: 8.80 s, against 7.99 s |
| `segment_takes_stripes_after_two_of_its_nodes_restart…` | Sound. It demanded the unsafe resumption of [K601](bugs/K601-resumed-segment-reuses-addresses.md) when the leader restarted. Both cases keep the seeds, delays and checks of the bytes |
| `trash_of_short_lived_files…` | Follows the new limit of K637, and now has a lower bound too |
| `byte_model/worker_kills.py` | Stricter. Its further faults have their own generator, so each seed keeps its kills |
| The simulator's `cleaner`, `clones` and `stored_cluster`, `byte_model/runner.py`, replication's `storage`, the allocator's `model` | As strict: shared setup moved into functions, with the same values |
| Unit tests of user turns, handles, windows, records, neighbors and refused stores | As strict: new signatures, with the same expectations or more |
| Scenarios | None of 7321e86e lost a line, except an import of the CSI test |

## New tests that changed again

| Test | Verdict |
|---|---|
| `tree_clone_continues_through_upgrade` | **Weaker**, and not restored: at most 8 upgrades a round, in twice the rounds. Errors and bytes are checked as before, but a clone under endless upgrades can take minutes |
| `large_directory_cannot_be_restored` | **Narrower**, and not restored: `import` gets the 256 MiB record from the test. `export` no longer writes it for a million real names |
| `mount_of_ordinary_user_serves_only_that_user` | Skipped where `/dev/fuse` has mode 0600 |
| The seeds of `space_account`, and the duration of `killed_worker_gives_no_short_append` | Each was reduced, and restored by a later commit |
| The lost checks of K684 and K725 | They went with their fixes, and marked scenarios show both bugs |
| `scrub_succeeds_with_dead_drive` | Sound: the scrub must now fail after the rebuild too, so it needs no check of that race |
| `scarcity`, `restores`, `waits`, the starved reader, the copies' memory, the other scenarios | As strict or stricter |

## Tests against the removal of a fix

| Removed | Test | Failure |
|---|---|---|
| The later hedges of copies (4c3b9f8a) | `copy_hedges_no_stripe_that_waits…`, new | A hedge after 2 s |
| The short copies (a6a55f04) | `short_copies_double_the_task_limit…`, new | 2 tasks instead of 4 |
| The borrowed memory (09d88779) | `copies_use_the_memory_of_absent_copies` | 30 windows |
| One open for each directory (62dda20f) | `verification_opens_each_directory_once…` | No open. The test had only checked wrong bytes, and now counts inotify events |
| Turns after any wait (ace38aff) | Two of `scarcity` | 324 and 796 stripes at weights of 3 to 1; a burst of 353 ticks |

The first version of the hedge test queued whole columns. With cells of one block, the drive merged 15 cells into one transfer, so a probe found it slow.

## Earlier losses

| Test | Now |
|---|---|
| The simulator's locked file | `WriteConflict` needs another host's change of this host's unflushed bytes. 60 seeds from 10,000,000 passed, but none had that error |
| `range_leases` | The two cases that succeeded do again, with a partition that ends 1 or 20 s into the recall |
| `dropped_writes` | A remote hole after the session's end causes the drop. Only the 66,000 files and the dropped append are injected |
| The byte model with worker kills | Between kills, a read or store may fail only among the pages of unsynced changes, and each failure is followed by reads of the others. A successor that drops the whole file fails it in 12 s. It led to [K890](bugs/K890-dropped-append-fails-earlier-reads.md) |
| `lost_lock_fences_untraceable_holder` | It waits for the holders' exits, and the unrelated store must then succeed at once |
| `busy_path_needs_no_lookups_by_default` | Depth 20 again, unless the fastest of 50 walks outlasts the TTL. It fails if only six names are cached |
| `rack_full_of_garbage_…` | Three sets of unequal racks. The original set now uses a width of 8, needs only four racks, and must keep the limit without waiting |
| K174's threshold | A writer's iterations of 1 s may outnumber those of 0.3 to 1 s by two at most. With the last stall of K174 put back, there were 14 and none, and the old limit passed |

The check of ranges first failed on correct code: a later drop makes reads of an earlier range that nobody has rewritten fail again. Those bytes are still missing, so the manual and the test now say so.

## Intermittent failures

**`recall_passes_waiting_readahead` was a fault of the harness.** A process stops only once its main thread has run. With that thread's CPU occupied for 0.3 s, the earlier harness failed 4 of 4 runs with the original symptom, and the present one none of 4.
The other threads had answered the recall. The paused mount now has a buffered write that the read must return, and it did so in the failed runs too.

**The two end-to-end tests** passed 3 of 3 runs on a disk beside compilers, at a load average of 55. A preloaded library then stalled all flushes for half of each second, and for 30 ms otherwise:

- `adding_draining_and_removing_nodes_…` passed, also with stalls of 2 s. Its original failure is not explained. With those stalls on all nodes at once, leaders handed over 71 times in two minutes.
- `light_writers_share_open_zones_…` failed with 364 refused binds. Each shard had 13 to 29 open segments, probably for its backlog, and the drives refused zones above their limit, as they should. No call failed, and at most 117 zones were open.

A change that permitted refused binds once a node had logged a slow flush was rejected by a second model-run review: one flush of 100 ms would have excused any number of them. The test is unchanged, so it can fail on a disk that stalls like this.
