//! Places a segment: continues a pooled one, or chooses the drives of a new one.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::SliceRandom;
use shinglefs_protocol::cluster::{DriveHealth, NodeMode, PlaceSegment, Placement};
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{DriveId, Error, FileError, PARITY_COLUMN_COUNT, Result, SegmentId};
use tokio::time::Instant;

use super::candidates::{compute_rack_limit, rank_candidates, select_drives};
use super::grants::WriterKind;
use super::queue::is_overdue;
use super::usage::EXHAUSTION_TIMEOUT;
use super::{MIN_COLUMN_COUNT, Placer, create_wait_error};

/// A pooled bulk segment is preferred unless its busiest drive is this much busier than a new one's.
const POOLED_COST_TOLERANCE: f32 = 0.9;
/// An older pooled segment wins unless its busiest drive is this much busier. So light traffic
/// fills one segment, and the idle ones become victims of the cleaner. A burst prefers newer ones.
const POOLED_AGE_PREFERENCE: f32 = 0.25;
/// The cost of a drive that a pooled bulk segment uses: above the tie-breakers, and below a writer.
const POOLED_DRIVE_COST: f32 = 0.6;
/// A bulk writer keeps its segment at least this long. A request that lists it sooner is outdated.
const MIN_BULK_LEASE_TIME: Duration = Duration::from_secs(1);
/// A pool of this many times the disjoint segments gets no new one, even if its segments overlap.
const MAX_POOLED_BURST_COUNT: u64 = 3;
/// A writer that has waited this long accepts a segment with up to two columns fewer.
const NARROWING_DELAY: Duration = Duration::from_secs(3);

impl Placer {
    pub fn place_segment(&mut self, request: &PlaceSegment, now: Instant) -> Result<Placement> {
        self.expire_grants(now);
        for drives in &request.filled_segments {
            self.end_grants(drives);
        }
        let result = self.choose_placement(request, now);
        if request.stream.allocation_class() == AllocationClass::Foreground {
            match result {
                Err(Error::NoWritableSegment { .. }) => {
                    let refusal_duration = self.queue.record_refusal(request, now);
                    if is_overdue(request) && self.has_wait_timed_out(refusal_duration) {
                        return Err(FileError::NoSpace.into());
                    }
                }
                _ => self.queue.remove_writer(request),
            }
        }
        result
    }

    fn choose_placement(&mut self, request: &PlaceSegment, now: Instant) -> Result<Placement> {
        if self.nodes.len() < MIN_COLUMN_COUNT {
            return Err(create_wait_error(format!(
                "{} nodes are writable, but {MIN_COLUMN_COUNT} are required",
                self.nodes.len()
            )));
        }
        let is_foreground = request.stream.allocation_class() == AllocationClass::Foreground;
        if is_foreground && self.usage.capacity_bytes > 0 && self.usage.available_bytes() == 0 {
            return Err(FileError::NoSpace.into());
        }
        let kind = WriterKind::from_stream(request.stream);
        let is_bulk = kind == WriterKind::Bulk;
        let load_weight = self.compute_load_weight() * if is_bulk { 1.0 } else { 0.5 };
        let pooled = self.choose_pooled_segment(request, kind, load_weight, now);
        let may_open_segment = is_bulk
            && (request.pooled_segments.len() as u64)
                < MAX_POOLED_BURST_COUNT * self.count_disjoint_segments()
            && self.has_capacity_for_open_segment();
        let mut indexes = match pooled {
            None => self.choose_new_drives(request, kind, load_weight, now)?,
            Some((segment, drives, pooled_cost)) => {
                let new_drives = (may_open_segment && pooled_cost > POOLED_COST_TOLERANCE)
                    .then(|| self.choose_new_drives(request, kind, load_weight, now));
                let is_better = |&index: &usize| {
                    let drive = &self.drives[index];
                    // An open-zone budget that is half used is worth more than an idle drive.
                    drive.get_open_zone_usage() < 0.5
                        && drive.get_write_cost(kind, load_weight) + POOLED_COST_TOLERANCE
                            < pooled_cost
                };
                match new_drives {
                    Some(Ok(indexes)) if indexes.iter().all(is_better) => indexes,
                    _ => {
                        self.record_grant(drives.to_vec(), kind, now);
                        return Ok(Placement::Pooled(segment));
                    }
                }
            }
        };
        self.assign_columns(&mut indexes);
        if is_foreground {
            self.bursts.record_segment(is_bulk);
            self.light_share.record_grant(kind, indexes.len());
            self.last_foreground_grant_time = now;
            if !is_bulk {
                self.last_light_grant_time = now;
                if !is_overdue(request) {
                    self.last_paced_grant_time = now;
                }
            }
        }
        Ok(Placement::New(self.grant_zones(&indexes, kind, now)))
    }

    /// Orders the drives of a new segment. Parity columns serve no reads, so they go to the drives
    /// that have had the largest share of data columns.
    fn assign_columns(&mut self, indexes: &mut [usize]) {
        indexes.shuffle(&mut self.generator);
        indexes.sort_by_key(|&index| self.drives[index].data_column_surplus);
        let (data, parity) = indexes.split_at(indexes.len() - PARITY_COLUMN_COUNT);
        for &index in data {
            self.drives[index].data_column_surplus += parity.len() as i64;
        }
        for &index in parity {
            self.drives[index].data_column_surplus -= data.len() as i64;
        }
    }

    /// Returns the usable pooled segment whose busiest drive is cheapest, with that cost.
    fn choose_pooled_segment<'a>(
        &mut self,
        request: &'a PlaceSegment,
        kind: WriterKind,
        load_weight: f32,
        now: Instant,
    ) -> Option<(SegmentId, &'a [DriveId], f32)> {
        // Other writers, the cleaner above all, return a segment at once. Skipping it would open
        // a new segment for each of them; a conflict only costs the shard a retry.
        let is_bulk = kind == WriterKind::Bulk;
        let mut best: Option<(SegmentId, &[DriveId], f32)> = None;
        // The newest bulk segments were placed beside each other, so they share no drive.
        let mut candidates: Vec<_> = request.pooled_segments.iter().collect();
        if is_bulk {
            candidates.reverse();
        }
        for (segment, drives) in candidates {
            if let Some(grant) = self.find_grant(drives) {
                if is_bulk && now < grant.time + MIN_BULK_LEASE_TIME {
                    // A concurrent request of the same shard was probably granted this segment.
                    continue;
                }
                // The writer of that grant has returned the segment.
                self.end_grants(drives);
            }
            let cost = drives.iter().try_fold(0.0, |max_cost: f32, &drive| {
                let (node, info) = self.map.find_drive_node(drive)?;
                let is_usable = self.map.get_drive_health(drive) == DriveHealth::Healthy
                    && info.mode == NodeMode::Active
                    && !request.avoided_nodes.contains(&node);
                let state = &self.drives[self.find_drive_index(drive)?];
                is_usable.then(|| max_cost.max(state.get_write_cost(kind, load_weight)))
            });
            if let Some(cost) = cost
                && best.is_none_or(|(_, _, best_cost)| cost + POOLED_AGE_PREFERENCE < best_cost)
            {
                best = Some((*segment, drives, cost));
                if is_bulk && cost <= POOLED_COST_TOLERANCE {
                    break;
                }
            }
        }
        best
    }

    fn choose_new_drives(
        &mut self,
        request: &PlaceSegment,
        kind: WriterKind,
        load_weight: f32,
        now: Instant,
    ) -> Result<Vec<usize>> {
        let class = request.stream.allocation_class();
        // Keeping the pool's bulk segments disjoint lets the next burst use all of them at once.
        let pooled_drives: BTreeSet<DriveId> = (request.pooled_segments.iter())
            .filter(|_| kind == WriterKind::Bulk)
            .flat_map(|(_, drives)| drives.iter().copied())
            .collect();
        let mut candidates = rank_candidates(
            &self.nodes,
            &self.drives,
            class,
            kind,
            load_weight,
            &mut self.generator,
            |_, index| {
                Some(f32::from(pooled_drives.contains(&self.drives[index].id)) * POOLED_DRIVE_COST)
            },
        );
        // A victim that has lost two columns frees this many zones. Narrower segments would use up
        // the cleaner's reserve before any victim is copied completely.
        let reduced_width = (self.compute_min_width() - PARITY_COLUMN_COUNT).max(MIN_COLUMN_COUNT);
        let min_width = match request.stream {
            Stream::Staging => MIN_COLUMN_COUNT,
            Stream::Survivor(_) if self.is_cleaner_stalled(now) => MIN_COLUMN_COUNT,
            Stream::Survivor(_) => reduced_width,
            // The last empty zones may be on too few nodes for a full-width segment.
            _ if request.wait_duration >= NARROWING_DELAY
                || self.is_exhausted_for(EXHAUSTION_TIMEOUT, now) =>
            {
                reduced_width
            }
            Stream::Packed(_) | Stream::Bulk(_) => self.compute_min_width(),
        };
        if candidates.len() < min_width {
            return Err(self.create_shortage_error(class, candidates.len(), min_width, now));
        }
        if class == AllocationClass::Foreground {
            let position = self.queue.find_position(request, now);
            let writable_count = self.count_writable_segments();
            let kept_count = position.count_kept_zones(request.stream, writable_count);
            candidates.retain(|candidate| candidate.node_zone_count > kept_count);
            if candidates.len() < min_width {
                return Err(create_wait_error(format!(
                    "{kept_count} zones of each node are kept for writers that have waited longer"
                )));
            }
            self.check_pace(kind, position, writable_count, now)?;
        }
        // Drop the avoided nodes, the costliest first, while a segment remains possible.
        for index in (0..candidates.len()).rev() {
            if candidates.len() > MIN_COLUMN_COUNT
                && request.avoided_nodes.contains(&candidates[index].node)
            {
                candidates.remove(index);
            }
        }
        let width = match request.stream {
            Stream::Staging => MIN_COLUMN_COUNT,
            _ => candidates.len().min(self.full_width),
        };
        Ok(select_drives(
            &candidates,
            width,
            compute_rack_limit(width, self.racks.len()),
        ))
    }

    /// Returns the fewest nodes with an empty zone that a foreground segment of full width needs.
    fn compute_min_width(&self) -> usize {
        (self.nodes.len() + self.absent_node_count)
            .min(self.full_width)
            .saturating_sub(self.absent_node_count)
            .max(MIN_COLUMN_COUNT)
    }
}
