//! Tests of `docs/reference/semantics.md` through system calls on three mounts of one local cluster.
//!
//! The tests share the cluster and run one at a time, because some pause mounts or fill the drives.

mod appends;
mod data;
mod direct_io;
mod fixture;
mod limits;
mod locks;
mod mappings;
mod model;
mod mount;
mod moves;
mod namespace;
mod page_cache;
mod permissions;
mod renames;
mod scheduling;
mod seals;
mod stalls;
mod ttls;
mod writes;

use std::process::ExitCode;
use std::sync::{Arc, OnceLock};

use libtest_mimic::{Arguments, Trial};

use fixture::{CLUSTER_VARIABLE, Fixture, Workspace};

type TestFunction = fn(&Workspace) -> anyhow::Result<()>;

/// These act as other users or use the real-time scheduling policy, so only root can run them.
const ROOT_TESTS: [&str; 8] = [
    "namespace::permissions_apply_on_other_mount",
    "scheduling::seek_to_end_sees_growth_although_older_reply_is_applied_late",
    "scheduling::growth_does_not_wait_for_preempted_reader",
    "scheduling::growth_waits_for_preempted_read_at_end_of_file",
    "scheduling::late_reply_does_not_cache_old_attributes",
    "scheduling::late_reply_does_not_cache_old_name",
    "seals::only_owner_changes_seal",
    "ttls::cached_access_ends_with_change_of_acl",
];

macro_rules! list_tests {
    ($($module:ident: [$($name:ident),+ $(,)?]),+ $(,)?) => {
        [$($((concat!(stringify!($module), "::", stringify!($name)), $module::$name as TestFunction)),+),+]
    };
}

fn main() -> ExitCode {
    let tests = list_tests! {
        data: [
            open_sees_overwrite_after_close_on_other_mount,
            removed_file_stays_usable_until_last_close,
            tailing_readers_never_see_size_before_bytes,
            tailing_readers_follow_file_that_is_reopened_for_writing,
            path_descriptor_sees_size_after_truncation_on_other_mount,
            open_sees_size_of_other_mount_during_local_writes,
            cached_reader_sees_each_write_of_its_mount,
            open_sees_no_zeros_after_reads_that_raced_with_rewrite,
            lock_lets_cached_reader_see_shorter_file,
            unaligned_writers_keep_each_others_bytes,
            late_flush_keeps_explicit_modification_time,
            synchronous_and_direct_writes_reach_other_mount,
            shared_mapping_is_written_back_and_private_mapping_is_not,
            holes_are_punched_and_found_on_other_mount,
        ],
        direct_io: [reads_bypass_page_cache_and_mappings_work],
        appends: [
            concurrent_appends_lose_and_split_no_record,
            appends_of_several_requests_lose_and_reorder_no_byte,
            append_keeps_other_cached_pages,
            offset_after_append_under_lock_is_end_of_file,
            stat_sees_truncation_by_other_mount_during_appends,
            cached_reader_gets_no_truncated_bytes_during_appends,
            reader_follows_log_that_is_truncated,
        ],
        mappings: [
            write_back_keeps_concurrent_changes_of_its_page,
            mounts_fill_unaligned_ranges_of_new_file,
            mounts_fill_interleaved_rows_of_new_file,
            mounts_overwrite_unaligned_ranges,
            write_back_keeps_writes_and_truncation_of_other_mount,
            page_that_cannot_be_merged_fails_sync,
            store_survives_truncation_inside_its_page,
            write_back_keeps_appends_that_follow_truncation,
            stat_during_growth_keeps_stores,
            lock_passes_stores_to_next_holder,
            lock_passes_unmapped_stores_to_next_holder,
            every_view_of_sparse_file_includes_its_stores,
            open_keeps_pages_that_direct_read_fills,
        ],
        page_cache: [
            refused_stores_stay_visible_and_commit_later,
            failed_write_leaves_no_bytes_in_cache,
            store_after_visible_write_is_kept,
            write_back_keeps_pages_that_direct_read_fills,
            cached_write_survives_refill_of_its_page,
            cached_read_ends_at_size_of_shortened_file,
        ],
        renames: [
            change_of_directory_in_frequent_use_is_visible_at_once,
            rename_and_link_publish_buffered_writes,
            directory_rename_publishes_buffered_writes,
            directory_rename_leaves_other_files_buffered,
            rename_and_link_publish_stores_to_mapping,
            concurrent_renames_of_one_name_have_one_winner,
            concurrent_renames_of_hard_link_have_one_winner,
            calls_work_on_file_that_other_mount_moved,
        ],
        writes: [
            writes_onto_unseen_bytes_of_other_mount_succeed,
            disjoint_and_synchronized_writes_do_not_conflict,
            large_asynchronous_append_keeps_its_order,
            failed_asynchronous_write_keeps_bytes_of_other_mount,
            writes_never_conflict_on_one_mount,
            append_succeeds_after_open_that_overlaps_truncation,
        ],
        scheduling: [
            seek_to_end_sees_growth_although_older_reply_is_applied_late,
            growth_does_not_wait_for_preempted_reader,
            growth_waits_for_preempted_read_at_end_of_file,
            late_reply_does_not_cache_old_attributes,
            late_reply_does_not_cache_old_name,
        ],
        seals: [
            sealed_tree_refuses_changes_on_every_mount,
            seal_keeps_earlier_changes_and_fails_earlier_descriptors,
            cached_attributes_of_sealed_file_end_with_unseal,
            kernel_caches_no_sealed_attributes_by_default,
            only_owner_changes_seal,
        ],
        ttls: [
            busy_path_needs_no_lookups_by_default,
            cached_name_ends_with_rename_or_removal,
            local_rename_does_not_carry_ttl_to_new_name,
            cached_attributes_follow_each_change,
            cached_access_ends_with_change_of_acl,
            lookup_keeps_inode_number_of_cached_directory,
            moved_file_opens_in_cached_directory,
        ],
        namespace: [
            open_never_fails_during_rename_over,
            open_never_fails_during_rename_over_on_stalling_mount,
            anonymous_file_is_usable_and_linkable,
            directory_moved_by_other_mount_can_be_moved_again,
            rename_flags_work_across_shards,
            exclusive_create_has_one_winner,
            listing_returns_surviving_entries_once,
            directory_stream_seeks_and_rewinds,
            open_directory_has_times_of_completed_changes,
            open_directory_outlives_its_removal,
            attributes_and_byte_names_reach_other_mount,
            permissions_apply_on_other_mount,
        ],
        permissions: [
            change_of_mode_applies_beside_writers,
            descriptor_calls_follow_change_of_owner,
            capabilities_apply_after_change_of_owner,
            deletion_is_notified_after_change_of_mode,
            deletion_is_notified_after_removal_of_hard_links,
            supplementary_group_opens_file_of_concurrent_create,
            concurrent_create_in_sticky_directory_follows_protected_regular,
            unprivileged_changes_clear_bits_that_other_mount_set,
        ],
        moves: [
            parent_and_lock_follow_moved_directory,
            path_descriptor_of_moved_file_can_be_reopened,
        ],
        model: [random_operations_match_local_filesystem],
        locks: [
            locks_conflict_across_mounts,
            lock_passes_data_to_next_holder,
            lock_is_free_after_close_although_release_is_delayed,
            closing_descriptor_that_predates_lock_releases_it,
            waiters_get_lock_in_arrival_order,
            locks_are_released_when_holder_is_killed,
            session_expiry_releases_locks_and_fails_buffered_writes,
        ],
        stalls: [stalled_writers_delay_no_reader_and_stay_within_memory],
        limits: [
            oversized_requests_fail_with_documented_errno,
            full_filesystem_reports_enospc_and_recovers,
        ],
    };
    let fixture = Arc::new(OnceLock::new());
    let trials = tests.map(|(name, run_test)| {
        let fixture = fixture.clone();
        Trial::test(name, move || {
            let fixture = fixture.get_or_init(|| Fixture::start().expect("the cluster starts"));
            (fixture.create_workspace(name))
                .and_then(|workspace| run_test(&workspace))
                .map_err(|error| format!("{error:?}").into())
        })
        .with_ignored_flag(
            (ROOT_TESTS.contains(&name) || name.starts_with("permissions::"))
                && !rustix::process::geteuid().is_root()
                || name.starts_with("stalls::") && std::env::var_os(CLUSTER_VARIABLE).is_some(),
        )
    });
    let arguments = Arguments {
        test_threads: Some(1),
        ..Arguments::from_args()
    };
    libtest_mimic::run(&arguments, trials.into()).exit_code()
}
