//! The state that a drive's request handlers share with its worker. Nothing here does I/O.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_protocol::cluster::ClusterParameters;
use shinglefs_protocol::drive::{ColumnLocation, DriveReport, IoClass, URGENT_READ_SLACK};
use shinglefs_protocol::{BLOCK_SIZE_BYTES, DriveId, Error, LeaseEpoch, Result, ZoneId};
use shinglefs_zone::{DeviceGeometry, DriveLabel, ZoneReport};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::Instant;

use crate::ZoneState;
use crate::append::{OpenZone, create_refusal};
use crate::demand::{Owner, get_uid};
use crate::load::{Direction, LoadMeter};
use crate::neighbors::RecentMisses;
use crate::scheduler::CLASS_COUNT;
use crate::zones::ZoneTable;

pub(crate) const BLOCK_BYTES: u64 = BLOCK_SIZE_BYTES as u64;
/// Limit on the jobs of one class, and on the queued pieces of one zone.
pub(crate) const MAX_QUEUE_LENGTH: usize = 8192;
/// A full class still takes this many jobs of each other owner, up to twice its limit.
const MIN_OWNER_QUEUE_LENGTH: usize = 128;

/// An urgent read that is this late is part of a backlog, not of a burst.
const MAX_URGENT_READ_LATENESS: Duration = Duration::from_millis(800);

pub(crate) type Reply<T> = oneshot::Sender<Result<T>>;

pub(crate) struct ReadJob {
    pub owner: Owner,
    pub zone: ZoneId,
    /// In bytes from the start of the zone.
    pub range: Range<u64>,
    /// The bytes before `range`, which were read before a burst interrupted the transfer.
    pub prefix: Vec<u8>,
    pub deadline: Instant,
    /// The time from its arrival to `deadline`.
    pub slack: Duration,
    /// `Ok(None)` reports a medium error.
    pub reply: Reply<Option<Bytes>>,
}

impl ReadJob {
    pub fn is_urgent(&self, now: Instant) -> bool {
        self.slack < URGENT_READ_SLACK && now < self.deadline + MAX_URGENT_READ_LATENESS + Duration::from_millis(crate::knob("KL") as u64)
    }
}

pub(crate) enum Mutation {
    /// Writes the zone's next pieces, whoever owns them. An open zone has one such job for each owner
    /// of a queued piece, so no user waits for the turns of another.
    Append,
    Finish(Reply<()>),
    Reset(Reply<()>),
}

pub(crate) struct MutationJob {
    pub owner: Owner,
    pub queue_time: Instant,
    pub zone: ZoneId,
    pub generation: u32,
    pub mutation: Mutation,
}

/// Dropping a job fails its caller with the drive's failure.
pub(crate) enum Job {
    Read(ReadJob),
    Mutation(MutationJob),
}

impl Job {
    pub fn owner(&self) -> Owner {
        match self {
            Self::Read(read) => read.owner,
            Self::Mutation(mutation) => mutation.owner,
        }
    }

    /// Whether the job may run in a turn of `owner`.
    pub fn is_in_turn(&self, owner: Owner) -> bool {
        self.owner().is_none() || get_uid(self.owner()) == get_uid(owner)
    }

    fn is_append_to(&self, zone: ZoneId) -> bool {
        matches!(self, Self::Mutation(job) if job.zone == zone && matches!(job.mutation, Mutation::Append))
    }
}

/// What a drive has noticed that may have damaged its columns.
#[derive(Debug, Default)]
pub struct DriveFindings {
    /// The drive has started or recovered, so any zone may be shorter than it was.
    pub has_restarted: bool,
    /// The zones that it finished then.
    pub partly_written_zones: BTreeSet<ZoneId>,
    /// Zones that have failed, or have an unreadable block.
    pub damaged_zones: BTreeSet<ZoneId>,
}

pub(crate) struct DriveState {
    drive: DriveId,
    pub zones: ZoneTable,
    pub open_zones: BTreeMap<ZoneId, OpenZone>,
    /// Indexed by [`IoClass`].
    pub queues: [VecDeque<Job>; CLASS_COUNT],
    pub load: LoadMeter,
    pub recent_misses: RecentMisses,
    pub failure_reason: Option<String>,
    stall_seconds: u32,
    pub findings: DriveFindings,
    /// Whether the columns have been checked since the drive started or recovered.
    pub is_verified: bool,
    pub read_error_count: u64,
    pub write_error_count: u64,
    pub corrupt_append_count: u64,
    /// Signalled when the empty-zone count or the failure state changes.
    pub changed: watch::Sender<()>,
}

pub(crate) struct SharedDrive {
    pub label: DriveLabel,
    pub geometry: DeviceGeometry,
    /// The largest device transfer: 16 MiB, or 84 ms, with zones of 256 MiB.
    pub max_transfer_bytes: u64,
    pub state: Mutex<DriveState>,
    pub job_queued: Notify,
}

impl SharedDrive {
    pub fn new(label: DriveLabel, geometry: DeviceGeometry, min_reserved_zone_count: u32) -> Self {
        let max_transfer_bytes = (geometry.zone_size_bytes / 16)
            .next_multiple_of(BLOCK_BYTES)
            .clamp(64 << 10, 16 << 20);
        let parameters = ClusterParameters {
            cluster: label.cluster,
            zone_size_bytes: geometry.zone_size_bytes,
        };
        let state = DriveState {
            drive: label.drive,
            zones: ZoneTable::new(
                label.drive,
                geometry.zone_count,
                geometry.max_open_zone_count,
                min_reserved_zone_count,
            ),
            open_zones: BTreeMap::new(),
            queues: Default::default(),
            load: LoadMeter::new(parameters.max_cell_payload_bytes(), Instant::now()),
            recent_misses: RecentMisses::default(),
            failure_reason: None,
            stall_seconds: 0,
            findings: DriveFindings::default(),
            is_verified: false,
            read_error_count: 0,
            write_error_count: 0,
            corrupt_append_count: 0,
            changed: watch::Sender::default(),
        };
        Self {
            label,
            geometry,
            max_transfer_bytes,
            state: Mutex::new(state),
            job_queued: Notify::new(),
        }
    }

    /// Returns the bytes that take less than half the time of a seek: 1 MiB with zones of 256 MiB.
    pub fn get_window_bytes(&self) -> u64 {
        (self.max_transfer_bytes / 16).next_multiple_of(BLOCK_BYTES)
    }

    pub fn is_failed(&self) -> bool {
        self.state.lock().failure_reason.is_some()
    }
}

impl DriveState {
    pub fn check_alive(&self) -> Result<()> {
        match &self.failure_reason {
            Some(reason) => Err(Error::DriveFailed {
                drive: self.drive,
                reason: reason.clone(),
            }),
            None if self.stall_seconds > 0 => Err(Error::Unavailable {
                reason: format!(
                    "a command of {} has taken {} s",
                    self.drive, self.stall_seconds
                ),
            }),
            None => Ok(()),
        }
    }

    /// Loads the `reports` of a device that has no partly written zone, and ends any failure.
    pub fn start_serving(&mut self, reports: &[ZoneReport]) {
        self.zones.load_reports(reports);
        self.failure_reason = None;
        self.require_verification();
        self.changed.send_replace(());
    }

    pub fn require_verification(&mut self) {
        (self.findings.has_restarted, self.is_verified) = (true, false);
    }

    /// A stall fails the queued reads, since other columns can replace them. Zones stay open.
    pub fn set_stall(&mut self, stall_seconds: u32) {
        self.stall_seconds = stall_seconds;
        self.changed.send_replace(());
        let Err(error) = self.check_alive() else {
            return;
        };
        for queue in &mut self.queues {
            for job in std::mem::take(queue) {
                match job {
                    Job::Read(read) => drop(read.reply.send(Err(error.clone()))),
                    Job::Mutation(_) => queue.push_back(job),
                }
            }
        }
    }

    /// Fails if `class` has no space for another job of `owner`.
    pub fn admit_job(&self, class: IoClass, owner: Owner) -> Result<()> {
        let queue = &self.queues[class as usize];
        let own_jobs = (queue.iter()).filter(|job| get_uid(job.owner()) == get_uid(owner));
        if (MAX_QUEUE_LENGTH..2 * MAX_QUEUE_LENGTH).contains(&queue.len())
            && own_jobs.take(MIN_OWNER_QUEUE_LENGTH).count() < MIN_OWNER_QUEUE_LENGTH
        {
            return Ok(());
        }
        self.check_queue_length(class, queue.len())
    }

    pub fn check_queue_length(&self, class: IoClass, queue_length: usize) -> Result<()> {
        if queue_length < MAX_QUEUE_LENGTH {
            return Ok(());
        }
        Err(Error::Unavailable {
            reason: format!(
                "{} has {queue_length} queued {class:?} requests",
                self.drive
            ),
        })
    }

    pub fn get_open_zone(
        &mut self,
        location: ColumnLocation,
        epoch: LeaseEpoch,
    ) -> Result<&mut OpenZone> {
        self.zones.check_binding(location)?;
        self.open_zones
            .get_mut(&location.zone)
            .ok_or_else(|| create_refusal(location, epoch, "the zone is finished"))
    }

    /// Queues `read` before the reads at the end of the queue that have a later deadline.
    pub fn queue_read(&mut self, class: IoClass, read: ReadJob) {
        let queue = &mut self.queues[class as usize];
        let is_later =
            |job: &&Job| matches!(job, Job::Read(other) if other.deadline > read.deadline);
        let later_count = queue.iter().rev().take_while(is_later).count();
        queue.insert(queue.len() - later_count, Job::Read(read));
    }

    /// Returns whether the next read in a turn of `owner` is urgent. If `is_promoted`, an urgent read
    /// moves there first.
    pub fn find_urgent_read(&mut self, owner: Owner, is_promoted: bool, now: Instant) -> bool {
        let queue = &mut self.queues[IoClass::Read as usize];
        let is_urgent = |job: &Job| matches!(job, Job::Read(read) if read.is_urgent(now));
        if is_promoted
            && let Some(job) = (queue.iter())
                .position(|job| job.is_in_turn(owner) && is_urgent(job))
                .and_then(|index| queue.remove(index))
        {
            queue.push_front(job);
        }
        (queue.iter().find(|job| job.is_in_turn(owner))).is_some_and(|job| is_urgent(job) || crate::knob("KX") == 2.0 && matches!(job, Job::Read(read) if read.slack < URGENT_READ_SLACK))
    }

    /// Queues a finish or a reset, which belongs to the system.
    pub fn queue_mutation(&mut self, class: IoClass, zone: ZoneId, mutation: Mutation) {
        self.push_mutation(class, zone, mutation, None, Instant::now());
    }

    /// Queues the job of `owner` for `zone`, if the zone has a piece of that owner.
    pub fn queue_append(&mut self, class: IoClass, zone: ZoneId, owner: Owner) {
        if let Some(queue_time) = self.open_zones[&zone].find_queue_time(owner) {
            self.push_mutation(class, zone, Mutation::Append, owner, queue_time);
        }
    }

    fn push_mutation(
        &mut self,
        class: IoClass,
        zone: ZoneId,
        mutation: Mutation,
        owner: Owner,
        queue_time: Instant,
    ) {
        self.queues[class as usize].push_back(Job::Mutation(MutationJob {
            owner,
            queue_time,
            zone,
            generation: self.zones.get_entry(zone).generation,
            mutation,
        }));
    }

    /// Removes the jobs of the owners that have no piece left in `zone`.
    pub fn remove_completed_appends(&mut self, zone: ZoneId) {
        let open_zone = &self.open_zones[&zone];
        for queue in &mut self.queues {
            queue.retain(|job| {
                !job.is_append_to(zone) || open_zone.find_queue_time(job.owner()).is_some()
            });
        }
    }

    /// Gives the queued pieces of `zone` the class of a small write of `owner` that must wait for them.
    pub fn promote_append(&mut self, zone: ZoneId, owner: Owner) {
        let queue = &mut self.queues[IoClass::Write as usize];
        let job = (queue.iter())
            .position(|job| job.is_append_to(zone) && get_uid(job.owner()) == get_uid(owner))
            .and_then(|index| queue.remove(index));
        self.queues[IoClass::SmallWrite as usize].extend(job);
    }

    /// Stops the appends to `zone`, if it is open. They fail with `error`, or else are refused.
    pub fn close_zone(&mut self, zone: ZoneId, error: Option<Error>) {
        let Some(open_zone) = self.open_zones.remove(&zone) else {
            return;
        };
        let error = error.unwrap_or_else(|| {
            create_refusal(open_zone.location, open_zone.epoch, "the zone is finished")
        });
        open_zone.close(error);
        let entry = self.zones.get_entry_mut(zone);
        entry.state = ZoneState::Finished;
        if !entry.is_written {
            self.zones.release_slot(zone);
        }
    }

    /// Fails every queued request and closes every zone, whose write pointers are now unknown.
    pub fn fail_drive(&mut self, reason: String) -> Error {
        tracing::error!(drive = %self.drive, reason, "drive failed");
        (self.failure_reason, self.stall_seconds) = (Some(reason.clone()), 0);
        let drive = self.drive;
        let error = Error::DriveFailed { drive, reason };
        while let Some(&zone) = self.open_zones.keys().next() {
            self.close_zone(zone, Some(error.clone()));
        }
        self.queues = Default::default();
        self.changed.send_replace(());
        error
    }

    /// Returns a report without the device's counters.
    pub fn create_report(&self) -> DriveReport {
        let mut queued_bytes = [0; 2];
        for zone in self.open_zones.values() {
            let block_count = zone.accepted_block_count - zone.dispatched_block_count;
            queued_bytes[Direction::Write as usize] += u64::from(block_count) * BLOCK_BYTES;
        }
        for job in self.queues.iter().flatten() {
            if let Job::Read(read) = job {
                queued_bytes[Direction::Read as usize] += read.range.end - read.range.start;
            }
        }
        let mut report = DriveReport {
            is_failed: self.failure_reason.is_some(),
            stall_seconds: self.stall_seconds,
            read_error_count: self.read_error_count,
            write_error_count: self.write_error_count,
            corrupt_append_count: self.corrupt_append_count,
            ..self.zones.create_report()
        };
        self.load
            .fill_report(&mut report, queued_bytes, Instant::now());
        // A stalled drive has not transferred one block in that time, so it is listed as slow.
        let stall_cost = f64::from(self.stall_seconds) / BLOCK_BYTES as f64;
        report.seconds_per_byte = report.seconds_per_byte.max(stall_cost);
        report
    }
}

/// Returns the offset of a column's block, which follows the zone header.
pub(crate) fn get_block_offset(block: u32) -> u64 {
    (u64::from(block) + 1) * BLOCK_BYTES
}
