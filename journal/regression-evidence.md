# Do the regression tests fail on the release?

The tests for lost redundancy, metadata and drives were written together with their fixes and use new interfaces, so none had been seen to fail on 8881a29.
Reverting each fix would show only that a test notices its revert. So the tests were taken to the old code instead.

| Evidence | Method |
|---|---|
| Port | The test ran in a copy of 8881a29 that had gained only the emulator's new faults and the simulator's helpers. Assertions on fields that did not exist were removed |
| Binary | That section of `tests/kernel/drive_test` ran against the released binary, on Linux 6.12 under qemu |
| Scenario | The test itself did not run. Its fault was repeated through the command line on both binaries, and the present one gave the expected result |

| Fault | Test | Evidence | Result on 8881a29 |
|---|---|---|---|
| A rebuild stops at a bad codeword | `rebuild_continues_past_undecodable_codeword` | Port | The columns are not replaced in 300 s |
| Cleaning and drain stop there | `cleaner_leaves_only_the_bytes_…`, `drain_continues_past_…` | Port | 1,272,960 bytes stay instead of 12,240 |
| A corrupt append | `append_with_corrupt_or_misaddressed_block_is_refused` | Port | It succeeds |
| Wrong parity | `wrong_parity_with_valid_crc_is_found_and_repaired` | Port | No column is repaired |
| Late peers and a lost log tail | `writes_survive_a_lost_log_tail_while_…` | Port | The state lacks acknowledged writes |
| An early reset | `reset_waits_for_a_lagging_voter_…` | Port | 611 ms, with or without the lag |
| Latent damage to metadata | `scrub_repairs_latent_damage_on_every_drive_…` | Port, with a wait of 10 minutes for the scrub request | The group does not recover from the power cut |
| A hung metadata drive | `leader_with_a_hung_drive_hands_over_and_is_named` | Port | A call does not return in 300 s |
| Full metadata drives | `full_drives_refuse_new_names_but_permit_…` | Port | A new mount does not finish its deletions in 300 s |
| Three or five destroyed metadata drives | `metadata_recovery::*` | Scenario, first command only | There is no `metadata` command |
| udev's lock | "format and node beside udev" | Binary | "the drive is in use" |
| Data in conventional zones | "data in conventional zones" | Binary | `format` succeeds |
| Linux 5.11; a disabled write cache | "the attributes of Linux 5.11, …" | Binary | The drive cannot be opened; with the missing attribute, there is no warning |
| Repeated zone reports | `check_failed_zones` | Port, under qemu | `report_zones` asks the drive |
| A dead medium; failing writes | `drive_with_dead_medium_…`, `drive_that_fails_writes_…` | Port | The drive does not fail |
| An offline zone; a bad sector | `data_leaves_a_dead_medium_an_offline_zone_and_a_bad_sector` | Port, each case | The column stays |
| A drive returns to the bus | `drive_that_returns_to_the_bus_is_served_again` | Port | Still failed after 120 s |
| A dead label zone | `node_starts_without_the_label_zones_of_its_drives` | Port | The node stays down |
| A late drive | `drive_that_appears_late_at_boot_is_not_rebuilt` | Port | Its data is copied |
| A stall within the kernel's timeouts | `stall_within_kernel_timeouts_…` | Port | The drive has failed after 20 s |
| A slow bad sector | `slow_bad_sector_is_reported_and_rarely_read_again` | Port | The error is not `ZoneFailed` |
| A failed reset on a metadata drive | `failed_reset_costs_only_its_zone` | Port | The store stops |
| An unreadable log tail | `replay_of_unreadable_tail_is_bounded_…` | Port | The replay takes 25,470 s |
| A lost flush | `lost_flush_is_noticed_by_next_append_finish_or_scan` | Port, the case "finish" | The finish succeeds |
| Status beside a hung metadata drive | `hung_or_failed_drive_is_named_by_node_path_and_serial_number` | Port; scenario | Healthy, without a problem |
| Status while writes fail | `status_is_not_healthy_while_writers_wait_or_fail_…` | Scenario, for ENOSPC only | Healthy |
| Status of a leaderless shard | `leaderless_shard_makes_counts_unknown_…` | Scenario | 0 degraded segments, and advice to remove a drive |
| Alerts | `tests/monitoring/alerts.yml` | Port | Three alerts do not fire |

Transient read errors could destroy data only after 8881a29, so their tests were checked by a revert. Without the kept zones, `bytes_return_after_transient_errors_in_three_columns`
and three other tests fail. Without `ListAbsentZones`, `replaced_zones_survive_a_start_with_unreadable_headers` fails.
