//! Rebuilds the store from the drive.
//!
//! The log is the last run of frames with consecutive sequence numbers. A torn frame leaves no gap,
//! because its number is used again. If the run does not reach back to the frame that its last tag
//! requires, acknowledged records are missing, and every replica on the drive is dropped.

use std::collections::{BTreeMap, VecDeque};

use shinglefs_protocol::ZoneId;
use shinglefs_zone::{ZoneCondition, ZoneReport, ZonedDevice, list_unlabelled_zones};

use super::frame::{FrameHeader, FrameKind, FrameReader, Position};
use super::record::{Record, ReplicaLogs, apply_record, decode_record};
use super::snapshot::{SnapshotFile, SnapshotLayout};
use super::writer::{LogWriter, LogZone};
use super::{DelegatedMarks, NodeRecord, PlanSummary, Store, StoreError, Tombstones};

#[derive(Default)]
struct Replay {
    logs: ReplicaLogs,
    /// Of every valid batch, also in a corrupt log, because it only grows.
    node_record: NodeRecord,
    displayed_plan: Option<PlanSummary>,
    mark_drives: Option<super::MarkDrives>,
    tombstones: Tombstones,
    /// Also of a corrupt log, because no restore is ever undone.
    min_map_term: u64,
    /// Also of a corrupt log, because they stay true.
    delegated_marks: DelegatedMarks,
    zones: VecDeque<LogZone>,
    /// Sequence of the first frame of the current run.
    first_sequence: u64,
    last_header: Option<FrameHeader>,
    max_sequence: u64,
    /// The frames of an incomplete batch.
    pending: Option<Vec<u8>>,
    /// Number of the last batch that was started.
    batch: u64,
}

impl Replay {
    fn add_frame(
        &mut self,
        zone: ZoneId,
        header: FrameHeader,
        payload: &[u8],
    ) -> Result<(), StoreError> {
        if self
            .last_header
            .is_none_or(|last| last.sequence + 1 != header.sequence)
        {
            *self = Self {
                first_sequence: header.sequence,
                max_sequence: self.max_sequence,
                min_map_term: self.min_map_term,
                delegated_marks: std::mem::take(&mut self.delegated_marks),
                node_record: std::mem::take(&mut self.node_record),
                ..Self::default()
            };
        }
        self.last_header = Some(header);
        self.max_sequence = self.max_sequence.max(header.sequence);
        if header.is_first {
            self.pending = Some(Vec::new());
            self.batch += 1;
        }
        match self.zones.back_mut() {
            Some(last) if last.zone == zone => last.last_batch = self.batch,
            _ => self.zones.push_back(LogZone {
                zone,
                first_sequence: header.sequence,
                last_batch: self.batch,
            }),
        }
        if let Some(pending) = &mut self.pending {
            pending.extend_from_slice(payload);
        }
        if let Some(batch) = self.pending.take_if(|_| header.is_last) {
            let mut records = batch.as_slice();
            while !records.is_empty() {
                let (replica, record) = decode_record(&mut records)?;
                match &record {
                    Record::RevokedSerials(serials) => {
                        self.node_record.revoked_serials.extend(serials)
                    }
                    Record::Node(record) => self.node_record.adopt(record),
                    Record::DisplayedPlan(plan) => self.displayed_plan = plan.clone(),
                    Record::MarkDrives(drives) => self.mark_drives = Some(drives.clone()),
                    Record::MinMapTerm(term) => self.min_map_term = self.min_map_term.max(*term),
                    Record::Tombstones(tombstones) => self.tombstones.extend(tombstones.clone()),
                    Record::DelegatedMarks(marks) => self.delegated_marks.extend(marks),
                    _ => {}
                }
                apply_record(&mut self.logs, replica, record, self.batch);
            }
        }
        Ok(())
    }
}

/// Returns the sequence of the zone's first valid frame if that is a log frame.
async fn find_first_log_sequence(
    device: &dyn ZonedDevice,
    zone: ZoneId,
    end_bytes: u64,
) -> Result<Option<u64>, StoreError> {
    let mut reader = FrameReader::new(zone, end_bytes);
    if reader.read_first_kind(device).await? == Some(FrameKind::Snapshot) {
        return Ok(None);
    }
    let frame = reader.read_frame(device).await?;
    Ok(frame
        .filter(|(header, _)| header.kind == FrameKind::Log)
        .map(|(header, _)| header.sequence))
}

/// Fills `store`, resets the zones that nothing references and returns the writer of the log.
pub async fn replay_log(store: &Store) -> Result<LogWriter, StoreError> {
    let device = store.pool.get_device()?;
    // Frames of the previous process may be readable but not yet durable.
    device.flush().await?;
    let mut zones: BTreeMap<ZoneId, ZoneReport> = list_unlabelled_zones(device).await?.collect();
    store.pool.label_zones.get_or_init(|| {
        let all_zones = (0..device.geometry().zone_count).map(ZoneId);
        all_zones.filter(|zone| !zones.contains_key(zone)).collect()
    });
    zones.retain(|_, report| report.condition != ZoneCondition::Offline);

    let mut log_zones = Vec::new();
    for (&zone, report) in &zones {
        if report.write_pointer_bytes > 0
            && let Some(sequence) =
                find_first_log_sequence(device, zone, report.write_pointer_bytes).await?
        {
            log_zones.push((sequence, zone));
        }
    }
    log_zones.sort_unstable();

    let mut replay = Replay::default();
    let mut log_reports = BTreeMap::new();
    for (_, zone) in log_zones {
        let mut report = zones.remove(&zone).expect("the zone was reported");
        let mut reader = FrameReader::new(zone, report.write_pointer_bytes);
        while let Some((header, payload)) = reader.read_frame(device).await? {
            if header.kind == FrameKind::Log {
                replay.add_frame(zone, header, &payload)?;
            }
        }
        // The next replay could end the zone before a frame that follows unreadable blocks.
        if reader.has_failed_read() && report.condition.is_active() {
            store.pool.finish_zone(zone).await?;
            report.condition = ZoneCondition::Full;
        }
        log_reports.insert(zone, report);
    }
    store.update_node_record(|record| record.adopt(&replay.node_record));
    store.set_displayed_plan(replay.displayed_plan.take());
    store.raise_min_map_term(replay.min_map_term);
    (store.state.lock()).queue_delegated_marks(std::mem::take(&mut replay.delegated_marks));
    store.restore_tombstones(std::mem::take(&mut replay.tombstones));
    let mut next_sequence = replay.max_sequence + 1;
    if let Some(last) = replay.last_header
        && (replay.first_sequence > last.tag || last.sequence != replay.max_sequence)
    {
        tracing::error!(
            required_sequence = last.tag,
            first_valid_sequence = replay.first_sequence,
            "the Raft log is corrupt; all replicas on this drive are dropped and rejoin under new ids"
        );
        replay = Replay::default();
        // The gap separates the new log from the corrupt one until that is reset.
        next_sequence += 1;
    }

    let head = replay.zones.back().and_then(|last| {
        let report = &log_reports[&last.zone];
        report.condition.is_active().then_some(Position {
            zone: last.zone,
            offset_bytes: report.write_pointer_bytes,
        })
    });
    for log_zone in &replay.zones {
        log_reports.remove(&log_zone.zone);
    }
    store.state.lock().mark_drives = replay.mark_drives;
    adopt_replicas(store, replay.logs, replay.batch + 1, &mut zones);
    store.load_mark(next_sequence);
    free_zones(store, zones).await?;
    let mut writer = LogWriter {
        zones: replay.zones,
        head,
        next_sequence,
        ..LogWriter::default()
    };
    // A new log is durable before the zones of a corrupt one are reset. Otherwise a crash could
    // leave a prefix of the corrupt log that looks valid.
    writer.write_batch(store).await?;
    free_zones(store, log_reports).await?;
    Ok(writer)
}

/// Moves `logs` into `store`, and removes the zones of their snapshots from `zones`.
fn adopt_replicas(
    store: &Store,
    logs: ReplicaLogs,
    batch: u64,
    zones: &mut BTreeMap<ZoneId, ZoneReport>,
) {
    let mut state = store.state.lock();
    state.batch = batch;
    for (replica, log) in logs {
        let header = log.header.as_ref();
        let layout = header.and_then(|header| Some(&header.snapshot.as_ref()?.1));
        let preserved_layout = header.and_then(|header| Some(&header.preserved.as_ref()?.layout));
        let layouts = layout.into_iter().chain(preserved_layout);
        let mut snapshot_zones = layouts.flat_map(|layout| &layout.zones);
        let has_snapshot_zones = snapshot_zones.all(|(zone, length_bytes)| {
            zones
                .get(zone)
                .is_some_and(|report| report.write_pointer_bytes >= *length_bytes)
        });
        if !log.is_complete() || !has_snapshot_zones {
            tracing::error!(
                replica,
                "entries or snapshot zones are missing; the replica is dropped"
            );
            state.queue_record(replica, Record::Delete);
            continue;
        }
        let mut adopt_file = |layout: &SnapshotLayout| {
            for (zone, _) in &layout.zones {
                zones.remove(zone);
            }
            (
                replica,
                SnapshotFile::new(store.pool.clone(), layout.clone(), None),
            )
        };
        state.snapshots.extend(layout.map(&mut adopt_file));
        state
            .preserved_files
            .extend(preserved_layout.map(adopt_file));
        state.logs.insert(replica, log);
    }
}

async fn free_zones(store: &Store, zones: BTreeMap<ZoneId, ZoneReport>) -> Result<(), StoreError> {
    for (zone, report) in zones {
        match report.condition {
            ZoneCondition::Empty => store.pool.add_empty_zone(zone),
            ZoneCondition::ReadOnly | ZoneCondition::Offline => {}
            ZoneCondition::Open | ZoneCondition::Closed | ZoneCondition::Full => {
                store.pool.reset_zone(zone).await?
            }
        }
    }
    Ok(())
}
