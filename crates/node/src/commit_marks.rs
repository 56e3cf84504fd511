//! Keeps the node's commit marks on two of its data drives.
//!
//! Invariants:
//! - A mark counts as stored once either drive has it, or if no drive has a zone for it or works.
//!   A drive that is only slow or hung is awaited.
//! - The marks in memory are complete if at most one drive, and not the only one, was not read.
//! - A drive with an unreadable zone of marks counts as not read. That zone is the only record of the
//!   loss, so it stays until every replica of the node has caught up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_environment::Environment;
use shinglefs_protocol::{DriveId, Error, codec};
use shinglefs_replication::{CommitMarks, Mark, MarkCoverage, ReplicaHost};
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

impl MarkKeeper {
    fn publish_coverage(&self) {
        let drives = self.drives.lock();
        let loaded_count = (drives.values())
            .filter(|drive| drive.load_state == LoadState::Complete)
            .count();
        let missing_count = self.configured_drive_count.saturating_sub(loaded_count);
        let is_loading = drives
            .values()
            .any(|drive| drive.load_state == LoadState::Pending && !drive.is_refusing);
        self.marks
            .set_coverage(if is_loading && Instant::now() < self.load_deadline {
                MarkCoverage::Loading
            } else if missing_count == 0 || missing_count < COPY_COUNT && loaded_count > 0 {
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
