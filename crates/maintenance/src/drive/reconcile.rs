//! Compares the zones of one drive with the segment tables of all shards.
//!
//! Invariants:
//! - A zone with a header is reset only after its shard has declared it an orphan (I8).
//! - A complete column from before the restore of its shard is reset only if its zone in the table is valid.
//! - A zone without a valid header is reset only if, after that was observed, every shard has
//!   listed its columns and then its absent zones on the drive, and none is that zone.
//! - A drive's verification starts only once the map records it. Repair removes the evidence of old
//!   contents, so a start that finds an earlier start's record reads all columns.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use shinglefs_protocol::drive::{ColumnLocation, FinishZone, IoClass, ResetZone};
use shinglefs_protocol::loss::ListAbsentZones;
use shinglefs_protocol::maintenance::{AdoptColumn, FindOrphanZones, GetLossTime, ListedColumn};
use shinglefs_protocol::segment::SegmentState;
use shinglefs_protocol::worker::{ColumnReference, InspectColumns};
use shinglefs_protocol::{Error, GroupId, NodeId, Result, ShardId, ZoneId};
use shinglefs_routing::ClusterClient;
use shinglefs_storage::{DriveService, ZoneState, ZoneSummary};
use tokio::time::{Instant, sleep};

use super::recent_columns::select_recent_zones;
use super::{create_header, find_placeholders, inspect_column, is_drive_accepted, report_damage};
use crate::query::{find_segment, list_columns, query_shard, seal_open_segment};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const START_POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(10);
/// About an hour for a 20 TB drive.
const PASS_INTERVAL_PER_ZONE: Duration = Duration::from_millis(50);
/// A pass asks every shard, so this bounds the requests per drive and second.
const PASS_INTERVAL_PER_SHARD: Duration = Duration::from_secs(2);
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(30);
/// After a restart, the shards get this long to resume or seal the open segments with a closed zone here.
const RESUME_TIMEOUT: Duration = Duration::from_secs(30);
const RESUME_POLL_INTERVAL: Duration = Duration::from_millis(200);
const SHARD_CONCURRENCY: usize = 8;
const MAX_ORPHAN_BATCH_LENGTH: usize = 1024;

/// The columns that the shards have on the drive, and the error of a shard that did not answer.
struct Listing {
    columns: Vec<ListedColumn>,
    completeness: Result<()>,
}

struct Reconciler {
    cluster: ClusterClient,
    drive: Arc<DriveService>,
    /// Zones that were written before the drive started or returned, and may thus be short.
    unverified_zones: BTreeSet<ZoneId>,
    partly_written_zones: BTreeSet<ZoneId>,
    /// Whether one of the recent columns is damaged, or a verification was interrupted. All
    /// `unverified_zones` are then read.
    has_lost_writes: bool,
    /// A shard that did not answer. Until it does, a retry asks no other.
    silent_shard: Option<ShardId>,
    /// Zones in which the drive has met an error, and whose columns are not reported yet.
    damaged_zones: BTreeSet<ZoneId>,
    /// When the current pass seals the segments that are neither resumed nor sealed.
    resume_deadline: Instant,
}

/// Reconciles at once, whenever the drive or its node returns, after a medium error, and periodically.
pub async fn run_reconciliation(cluster: ClusterClient, node: NodeId, drive: Arc<DriveService>) {
    let interval = MIN_PASS_INTERVAL.max(PASS_INTERVAL_PER_ZONE * drive.geometry().zone_count);
    let mut reconciler = Reconciler {
        cluster: cluster.clone(),
        drive: drive.clone(),
        unverified_zones: BTreeSet::new(),
        partly_written_zones: BTreeSet::new(),
        has_lost_writes: false,
        silent_shard: None,
        damaged_zones: BTreeSet::new(),
        resume_deadline: Instant::now(),
    };
    let mut pass_time = Instant::now();
    loop {
        if !is_drive_accepted(&cluster, node, &drive) {
            // Another node's copy takes the writes meanwhile.
            drive.require_verification();
            sleep(START_POLL_INTERVAL).await;
            continue;
        }
        let findings = drive.take_findings();
        if findings.has_restarted {
            reconciler.has_lost_writes |= !reconciler.unverified_zones.is_empty();
            reconciler.unverified_zones = (1..drive.geometry().zone_count).map(ZoneId).collect();
        }
        // Finishes and resets do not reach a drive that the shards consider down.
        let is_down = drive.get_failure_reason().is_some()
            || !cluster.get_map().get_drive_health(drive.id()).is_readable();
        if is_down || findings.has_restarted || !findings.damaged_zones.is_empty() {
            reconciler.silent_shard = None;
        }
        reconciler
            .partly_written_zones
            .extend(findings.partly_written_zones);
        if is_down || findings.has_restarted {
            pass_time = Instant::now();
        } else if !findings.damaged_zones.is_empty() {
            pass_time = pass_time.min(Instant::now() + RETRY_INTERVAL);
        }
        reconciler.damaged_zones.extend(findings.damaged_zones);
        if let Some(start_id) = drive.get_report().unverified_start_id {
            let info = cluster.get_map().drives.get(&drive.id()).copied();
            let Some(first_start_id) = info.and_then(|info| info.unverified_start_id) else {
                sleep(START_POLL_INTERVAL).await;
                continue;
            };
            reconciler.has_lost_writes |= first_start_id != start_id;
        }
        if !is_down && pass_time <= Instant::now() {
            let delay = match reconciler.reconcile_drive().await {
                Ok(()) => {
                    interval.max(PASS_INTERVAL_PER_SHARD * cluster.get_map().shards.len() as u32)
                }
                Err(error) => {
                    tracing::warn!(drive = %drive.id(), %error, "reconciliation is incomplete");
                    RETRY_INTERVAL
                }
            };
            pass_time = Instant::now() + cluster.environment().add_jitter(delay);
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn is_written_but_unread(summary: Option<&ZoneSummary>) -> bool {
    summary.is_some_and(|summary| summary.state == ZoneState::Finished && summary.header.is_none())
}

impl Reconciler {
    async fn reconcile_drive(&mut self) -> Result<()> {
        if let Some(shard) = self.silent_shard {
            list_columns(&self.cluster, shard, self.drive.id()).await?;
        }
        let mut listing = self.list_columns().await;
        self.drive.record_listed_columns(
            listing
                .columns
                .iter()
                .map(|column| column.reference.location),
        );
        // Taken after the listing, so it shows every binding that the listing refers to.
        let zones: BTreeMap<_, _> = self
            .drive
            .list_zones()
            .into_iter()
            .map(|summary| (summary.zone, summary))
            .collect();
        // A restored shard gives up its missing bytes once all drives are verified.
        if listing.completeness.is_ok() && self.has_restored_shard().await? {
            self.reset_orphans(&zones, &listing.columns).await?;
            return self.check_columns(&zones, &mut listing).await;
        }
        // An old drive has many orphans, and each costs a seek, so the columns go first.
        let result = self.check_columns(&zones, &mut listing).await;
        if listing.completeness.is_ok() {
            self.reset_orphans(&zones, &listing.columns).await?;
        }
        result
    }

    /// Before the map records a restore, it is detected only if the drive awaits its verification.
    async fn has_restored_shard(&self) -> Result<bool> {
        let map = self.cluster.get_map();
        if !map.min_terms.is_empty() || self.unverified_zones.is_empty() {
            return Ok(!map.min_terms.is_empty());
        }
        let terms: Vec<_> = stream::iter(Vec::from_iter(map.list_shards()))
            .map(|shard| self.find_restore_term(shard))
            .buffer_unordered(SHARD_CONCURRENCY)
            .try_collect()
            .await?;
        Ok(terms.into_iter().any(|term| term > 0))
    }

    async fn check_columns(
        &mut self,
        zones: &BTreeMap<ZoneId, ZoneSummary>,
        listing: &mut Listing,
    ) -> Result<()> {
        listing
            .columns
            .sort_by_key(|column| std::cmp::Reverse(column.creation_seconds));
        // The header of a zone that was bound since the restart is in memory.
        let mut recent_zones = select_recent_zones(listing.columns.iter().filter(|column| {
            let summary = zones.get(&column.reference.location.zone);
            column.reference.committed_block_count > 0
                && summary.is_none_or(|summary| summary.header.is_none())
        }));
        recent_zones.extend(&self.partly_written_zones);
        let mut other_columns = Vec::new();
        // The open columns may have to wait for their shards.
        let (sealed_columns, open_columns): (Vec<_>, Vec<_>) =
            listing.columns.iter().partition(|column| column.is_sealed);
        self.resume_deadline = Instant::now() + RESUME_TIMEOUT;
        for column in sealed_columns.into_iter().chain(open_columns) {
            let zone = column.reference.location.zone;
            let summary = zones.get(&zone);
            let is_unremarkable = column.is_sealed
                && !recent_zones.contains(&zone)
                && !self.damaged_zones.contains(&zone)
                && is_written_but_unread(summary);
            match is_unremarkable {
                true => other_columns.push((column, summary)),
                false => self.check_column(column, summary).await?,
            }
        }
        if self.has_lost_writes {
            for (column, summary) in other_columns {
                self.check_column(column, summary).await?;
            }
        }
        listing.completeness.clone()?;
        self.drive.finish_verification();
        self.has_lost_writes = false;
        self.partly_written_zones.clear();
        self.unverified_zones.clear();
        self.damaged_zones.clear();
        Ok(())
    }

    async fn list_columns(&mut self) -> Listing {
        let (cluster, drive) = (&self.cluster, self.drive.id());
        let mut listing = Listing {
            columns: Vec::new(),
            completeness: Ok(()),
        };
        let mut shards = Vec::from_iter(cluster.get_map().list_shards());
        // After a power cut, all drives would otherwise ask the same shard at once.
        let first_index = drive.0 as usize % shards.len();
        shards.rotate_left(first_index);
        let mut results = stream::iter(shards)
            .map(|shard| async move { (shard, list_columns(cluster, shard, drive).await) })
            .buffer_unordered(SHARD_CONCURRENCY);
        self.silent_shard = None;
        while let Some((shard, result)) = results.next().await {
            match result {
                Ok(columns) => listing.columns.extend(columns),
                Err(error) => (listing.completeness, self.silent_shard) = (Err(error), Some(shard)),
            }
        }
        listing
    }

    async fn check_column(
        &mut self,
        column: &ListedColumn,
        summary: Option<&ZoneSummary>,
    ) -> Result<()> {
        let location = column.reference.location;
        let is_open = summary.is_some_and(|summary| summary.state == ZoneState::Open);
        if column.is_sealed && is_open {
            self.drive.finish_zone(FinishZone { location }).await?;
        }
        let has_header = summary.is_some_and(|summary| {
            summary.state != ZoneState::Offline
                && summary.header == Some(create_header(column.reference))
        });
        let is_unverified = self.unverified_zones.contains(&location.zone);
        let mut reference = column.reference;
        if is_unverified && !column.is_sealed && !(is_open && has_header) {
            // Its writer could still commit stripes that the drive acknowledged and has lost since.
            match self.retire_column(reference).await? {
                Some(block_count) => reference.committed_block_count = block_count,
                None => return Ok(()),
            }
        }
        let may_have_header = has_header || is_written_but_unread(summary);
        if column.is_damaged || self.damaged_zones.contains(&location.zone) {
            // It cannot show whether the drive has its latest contents.
            self.has_lost_writes |= is_unverified;
            if !column.is_damaged {
                report_damage(&self.cluster, reference).await?;
            }
        } else if (is_unverified || !may_have_header)
            && !inspect_column(&self.drive, reference, IoClass::Repair).await?
        {
            report_damage(&self.cluster, reference).await?;
            let row = find_segment(&self.cluster, reference.segment).await?;
            self.has_lost_writes |= row.is_some_and(|row| row.layout.columns.contains(&location));
        }
        self.unverified_zones.remove(&location.zone);
        Ok(())
    }

    /// Waits until no further commit can refer to the zone of `reference`. Returns its final committed
    /// length, or `None` if the shard has freed the segment, or has verified and replaced the zone.
    async fn retire_column(&self, reference: ColumnReference) -> Result<Option<u32>> {
        loop {
            let row = find_segment(&self.cluster, reference.segment).await?;
            match row.filter(|row| row.layout.columns.contains(&reference.location)) {
                None => return Ok(None),
                Some(row) if row.state == SegmentState::Sealed => {
                    return Ok(Some(row.committed_block_count));
                }
                Some(row)
                    if row.state == SegmentState::Shared
                        && Instant::now() < self.resume_deadline =>
                {
                    sleep(RESUME_POLL_INTERVAL).await
                }
                Some(_) => match seal_open_segment(&self.cluster, reference.segment).await {
                    Err(Error::UnknownSegment { .. }) => return Ok(None),
                    result => drop(result?),
                },
            }
        }
    }

    /// Returns a term such that `shard` has lost no record of the zones from this term on.
    async fn find_restore_term(&self, shard: ShardId) -> Result<u64> {
        // The map records a restore only after the election, and the repair ends after that.
        Ok(
            match query_shard(&self.cluster, GetLossTime { shard }).await? {
                Some(_) => u64::MAX,
                None => self.cluster.get_map().get_min_term(GroupId::Shard(shard)),
            },
        )
    }

    /// A restored shard does not know where columns have moved, if their drives were absent during the
    /// recovery. Returns whether the shard has adopted the zone.
    async fn offer_orphan(&self, location: ColumnLocation) -> Result<bool> {
        if let Some(header) = self.drive.load_header(location.zone).await?
            && let Some(row) = find_segment(&self.cluster, header.segment).await?
            && row.committed_block_count > 0
            && let Some(current) = row.list_columns().nth(header.column.into())
        {
            let reference = ColumnReference {
                location,
                ..current
            };
            if let Some(placeholders) = find_placeholders(&self.drive, reference).await? {
                let request = AdoptColumn {
                    reference,
                    placeholders,
                };
                if query_shard(&self.cluster, request.clone()).await? {
                    return Ok(true);
                }
                // The drive of `current` may not have noticed yet that the column has left it.
                if !self.inspect_remote_column(current).await? {
                    report_damage(&self.cluster, current).await?;
                    if query_shard(&self.cluster, request).await? {
                        return Ok(true);
                    }
                    let reason = format!("{current:?} is invalid, but {location:?} is not adopted");
                    return Err(Error::Unavailable { reason });
                }
            }
        }
        Ok(false)
    }

    async fn inspect_remote_column(&self, reference: ColumnReference) -> Result<bool> {
        let (map, drive) = (self.cluster.get_map(), reference.location.drive);
        let node = (map.drives.get(&drive)).and_then(|info| map.nodes.get(&info.node));
        let node = node.ok_or_else(|| Error::Unavailable {
            reason: format!("version {} of the map has no {drive}", map.version),
        })?;
        let request = InspectColumns {
            drive,
            columns: vec![reference],
        };
        let call = (self.cluster.rpc()).call(&node.address, &request, INSPECTION_TIMEOUT);
        Ok(call.await? == [true])
    }

    async fn reset_orphans(
        &mut self,
        zones: &BTreeMap<ZoneId, ZoneSummary>,
        columns: &[ListedColumn],
    ) -> Result<()> {
        let locations = columns.iter().map(|column| column.reference.location);
        let allocations: BTreeMap<_, _> = locations
            .map(|location| (location.zone, location.allocation))
            .collect();
        let mut candidates = BTreeMap::<ShardId, Vec<_>>::new();
        let mut headerless_zones = BTreeSet::new();
        for &ZoneSummary {
            zone,
            state,
            header,
            ..
        } in zones.values()
        {
            // A referenced zone whose header is not in memory yet is examined by the next pass.
            let is_referenced = allocations.get(&zone).is_some_and(|allocation| {
                header.is_none_or(|header| header.allocation == *allocation)
            });
            if is_referenced || matches!(state, ZoneState::Empty | ZoneState::Offline) {
                continue;
            }
            if let Some(header) = self.drive.load_header(zone).await? {
                let location = ColumnLocation {
                    drive: self.drive.id(),
                    zone,
                    allocation: header.allocation,
                };
                candidates
                    .entry(header.segment.shard())
                    .or_default()
                    .push((header.segment, location));
            } else {
                headerless_zones.insert(zone);
            }
        }
        // A recovered map lacks a lost shard whose zones were all on absent drives.
        let shard_count = self.cluster.get_map().shards.len();
        candidates.retain(|shard, _| usize::from(shard.0) < shard_count);
        for (shard, zones) in candidates {
            for batch in zones.chunks(MAX_ORPHAN_BATCH_LENGTH) {
                let request = FindOrphanZones {
                    shard,
                    zones: batch.to_vec(),
                };
                let orphans = query_shard(&self.cluster, request).await?;
                if orphans.is_empty() {
                    continue;
                }
                let restore_term = self.find_restore_term(shard).await?;
                for location in orphans {
                    if location.allocation.term() >= restore_term
                        || !self.offer_orphan(location).await?
                    {
                        self.drive.reset_zone(ResetZone { location }).await?;
                    }
                }
            }
        }
        if headerless_zones.is_empty() {
            return Ok(());
        }
        let listing = self.list_columns().await;
        listing.completeness?;
        for column in listing.columns {
            headerless_zones.remove(&column.reference.location.zone);
        }
        for shard in self.cluster.get_map().list_shards() {
            let drive = self.drive.id();
            for zone in query_shard(&self.cluster, ListAbsentZones { shard, drive }).await? {
                headerless_zones.remove(&zone);
            }
        }
        for zone in headerless_zones {
            self.drive.reset_headerless_zone(zone).await?;
        }
        Ok(())
    }
}
