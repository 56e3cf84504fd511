//! Keeps the node's commit marks on two of its data drives.
//!
//! Invariants:
//! - A mark counts as stored once either drive has it, or if no drive has a zone for it or works.
//!   A drive that is only slow or hung is awaited.
//! - The marks in memory are complete if at most one drive, and not the only one, was not read. A
//!   drive does not count if it had failed at an earlier time at which the node needed no mark.
//! - A drive with an unreadable zone of marks counts as not read. That zone is the only record of the
//!   loss, so it stays until every replica of the node has caught up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_environment::Environment;
use shinglefs_protocol::{DriveId, Error, codec};
use shinglefs_replication::{CommitMarks, Mark, MarkCoverage, MarkDrives, ReplicaHost};
use shinglefs_storage::{DriveService, LoadedMarks, MarkZones, StorageService};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

const COPY_COUNT: usize = 2;
/// An encoded mark has at most 48 bytes.
const MARKS_PER_BLOCK: usize = 80;
/// A drive that takes longer to return its marks counts as unreadable until it has.
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a zone is kept without an append, once no mark is needed.
const ZONE_RETENTION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default, PartialEq)]
enum LoadState {
    #[default]
    Pending,
    Complete,
    Partial,
}

#[derive(Clone, Copy, Default)]
struct DriveState {
    load_state: LoadState,
    /// Whether the last attempt found the drive failed or without a zone.
    is_refusing: bool,
}

struct MarkKeeper {
    marks: Arc<CommitMarks>,
    host: Arc<ReplicaHost>,
    environment: Environment,
    configured_drive_count: usize,
    /// As the previous process has stored them.
    previous_drives: Option<MarkDrives>,
    load_deadline: Instant,
    drives: Mutex<BTreeMap<DriveId, DriveState>>,
    /// Held by the drives that take the appends.
    copy_permits: Semaphore,
}

/// Never returns.
pub(crate) async fn keep_commit_marks(
    marks: Arc<CommitMarks>,
    host: Arc<ReplicaHost>,
    storage: Arc<StorageService>,
    configured_drive_count: usize,
    environment: Environment,
) {
    let keeper = Arc::new(MarkKeeper {
        marks,
        previous_drives: host.get_mark_drives(),
        host,
        environment,
        configured_drive_count,
        load_deadline: Instant::now() + LOAD_TIMEOUT,
        drives: Mutex::default(),
        copy_permits: Semaphore::new(COPY_COUNT),
    });
    let mut tasks = BTreeMap::<DriveId, (Arc<DriveService>, AbortOnDropHandle<()>)>::new();
    let follow_drives = async {
        loop {
            let drives = storage.list_drives();
            tasks.retain(|_, (drive, _)| drives.iter().any(|other| Arc::ptr_eq(drive, other)));
            for (id, state) in keeper.drives.lock().iter_mut() {
                state.is_refusing |= !tasks.contains_key(id);
            }
            for drive in &drives {
                keeper.drives.lock().entry(drive.id()).or_default();
            }
            keeper.record_working_drives(&drives);
            for drive in drives {
                tasks.entry(drive.id()).or_insert_with(|| {
                    let task = tokio::spawn(keeper.clone().serve_drive(drive.clone()));
                    (drive, AbortOnDropHandle::new(task))
                });
            }
            keeper.publish_coverage();
            keeper.host.prune_commit_marks();
            sleep(POLL_INTERVAL).await;
        }
    };
    tokio::join!(biased; follow_drives, keeper.skip_refused_marks());
}

/// Whether one of `loaded_drives` has every mark that the previous process has stored.
fn are_marks_complete(
    loaded_drives: &BTreeSet<DriveId>,
    configured_count: usize,
    previous_drives: Option<&MarkDrives>,
) -> bool {
    let includes_copy = |loaded_count: usize, drive_count: usize| {
        let missing_count = drive_count.saturating_sub(loaded_count);
        missing_count == 0 || missing_count < COPY_COUNT && loaded_count > 0
    };
    includes_copy(loaded_drives.len(), configured_count)
        || previous_drives.is_some_and(|previous| {
            // An old metadata drive may not list the drives that were added later.
            let added_count = configured_count.saturating_sub(previous.configured_count);
            let loaded_count = previous.drives.intersection(loaded_drives).count();
            includes_copy(loaded_count, previous.drives.len() + added_count)
        })
}

impl MarkKeeper {
    fn record_working_drives(&self, drives: &[Arc<DriveService>]) {
        let drives = (drives.iter()).filter(|drive| drive.get_failure_reason().is_none());
        let working = MarkDrives {
            configured_count: self.configured_drive_count,
            drives: drives.map(|drive| drive.id()).collect(),
        };
        (self.host).update_mark_drives(working, !self.marks.is_empty());
    }

    fn publish_coverage(&self) {
        let drives = self.drives.lock();
        let loaded_drives =
            (drives.iter()).filter(|(_, drive)| drive.load_state == LoadState::Complete);
        let is_complete = are_marks_complete(
            &loaded_drives.map(|(&id, _)| id).collect(),
            self.configured_drive_count,
            self.previous_drives.as_ref(),
        );
        let is_loading = drives
            .values()
            .any(|drive| drive.load_state == LoadState::Pending && !drive.is_refusing);
        self.marks
            .set_coverage(if is_loading && Instant::now() < self.load_deadline {
                MarkCoverage::Loading
            } else if is_complete {
                MarkCoverage::Complete
            } else {
                MarkCoverage::Partial
            });
    }

    /// Deletions must commit on a full node, and a node without a working data drive must vote.
    async fn skip_refused_marks(&self) {
        let mut version = 0;
        loop {
            let next_version = self.marks.wait_for_version(version).await.0;
            if self.drives.lock().values().all(|drive| drive.is_refusing) {
                self.marks.record_saved_version(next_version);
            }
            version = self.marks.get_saved_version();
            if version < next_version {
                sleep(POLL_INTERVAL / 50).await;
            }
        }
    }

    fn record_result<T>(&self, drive: DriveId, result: &Result<T, Error>) {
        let is_refusing = result.as_ref().is_err_and(|error| {
            matches!(
                error,
                Error::NoEmptyZone { .. }
                    | Error::NoOpenZoneSlot { .. }
                    | Error::DriveFailed { .. }
                    | Error::ZoneFailed { .. }
            )
        });
        self.drives.lock().entry(drive).or_default().is_refusing = is_refusing;
    }

    async fn load_marks(&self, drive: &Arc<DriveService>) -> LoadedMarks {
        loop {
            let result = MarkZones::load(drive.clone()).await;
            self.record_result(drive.id(), &result);
            if let Ok(loaded) = result {
                let blocks = loaded
                    .payloads
                    .iter()
                    .flat_map(|payload| codec::decode::<Vec<Mark>>(payload));
                self.marks.merge_marks(blocks.flatten());
                self.drives.lock().entry(drive.id()).or_default().load_state =
                    match loaded.unreadable_zones.is_empty() {
                        true => LoadState::Complete,
                        false => LoadState::Partial,
                    };
                self.publish_coverage();
                return loaded;
            }
            sleep(5 * POLL_INTERVAL).await;
        }
    }

    async fn serve_drive(self: Arc<Self>, drive: Arc<DriveService>) {
        let loaded = self.load_marks(&drive).await;
        tokio::join!(
            biased;
            self.store_marks(&drive, loaded.zones),
            self.reset_unreadable_zones(loaded.unreadable_zones)
        );
    }

    async fn reset_unreadable_zones(&self, mut zones: MarkZones) {
        while !zones.is_empty() {
            sleep(ZONE_RETENTION).await;
            let statuses = self.host.list_statuses();
            if self.host.find_drive_fault().is_none()
                && statuses.iter().all(|status| !status.is_recovering)
            {
                drop(zones.reset_zones().await);
            }
        }
    }

    async fn store_marks(&self, drive: &DriveService, mut zones: MarkZones) {
        let (mut version, mut permit) = (0, None);
        loop {
            let wait_for_marks = async {
                if permit.is_none() {
                    permit = self.copy_permits.acquire().await.ok();
                }
                self.marks.wait_for_version(version).await
            };
            let Ok((next_version, marks)) = timeout(ZONE_RETENTION, wait_for_marks).await else {
                if self.marks.is_empty() {
                    drop(zones.reset_zones().await);
                }
                continue;
            };
            let payloads = Vec::from_iter(
                (marks.chunks(MARKS_PER_BLOCK)).map(|marks| codec::encode(&marks).into()),
            );
            if !payloads.is_empty() {
                let result =
                    (zones.append_payloads(&payloads, self.environment.generate_u64())).await;
                self.record_result(drive.id(), &result);
                if let Err(error) = result {
                    tracing::debug!(drive = %drive.id(), %error, "cannot store the commit marks");
                    permit = None;
                    sleep(POLL_INTERVAL / 10).await;
                    continue;
                }
            }
            version = next_version;
            self.marks.record_saved_version(version);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DRIVE_COUNT: usize = 5;

    fn list_subsets() -> impl Iterator<Item = BTreeSet<DriveId>> {
        (0..1_u64 << DRIVE_COUNT).map(|bits| {
            let indexes = (0..DRIVE_COUNT as u64).filter(|index| bits >> index & 1 == 1);
            indexes.map(DriveId).collect()
        })
    }

    #[test]
    fn marks_are_complete_exactly_if_each_possible_set_of_copies_has_a_loaded_drive() {
        for (drives, loaded) in list_subsets().flat_map(|drives| {
            list_subsets().map(move |loaded_drives| (drives.clone(), loaded_drives))
        }) {
            let expected = list_subsets()
                .filter(|copies| copies.is_subset(&drives) && !copies.is_empty())
                .filter(|copies| copies.len() == COPY_COUNT.min(drives.len()))
                .all(|copies| !copies.is_disjoint(&loaded));
            let previous = MarkDrives {
                configured_count: DRIVE_COUNT,
                drives,
            };
            // The only working drive counts like one failed drive among several.
            let expected = expected || loaded.len() + 1 >= DRIVE_COUNT;
            let actual = are_marks_complete(&loaded, DRIVE_COUNT, Some(&previous));
            assert_eq!(actual, expected, "{previous:?}, {loaded:?}");
        }
    }

    #[test]
    fn drives_that_an_old_list_does_not_count_are_missing() {
        let previous = MarkDrives {
            configured_count: 2,
            drives: [DriveId(0)].into(),
        };
        assert!(are_marks_complete(&previous.drives, 3, Some(&previous)));
        assert!(!are_marks_complete(&previous.drives, 4, Some(&previous)));
    }
}
