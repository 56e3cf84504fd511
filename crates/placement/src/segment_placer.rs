//! Chooses the nodes of a new segment, from the published space and this shard's own failures.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::cluster::{ClusterMap, ClusterUsage, ShardReport};
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::grant::{Lag, ReserveSpace};
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{
    DriveId, Error, MAX_COLUMN_COUNT, MIN_COLUMN_COUNT, NodeId, PARITY_COLUMN_COUNT, ShardId,
};
use tokio::time::Instant;

use crate::tails::{are_tails_unclaimed, compute_narrow_width, has_stalled_writer};
use crate::{SpaceBacking, WritableNodes};

/// Covers the time that the map leader needs to declare a node down or a drive slow.
const SUSPICION_DURATION: Duration = Duration::from_secs(3);
/// Covers the time until the published space reflects a refused bind.
const REFUSAL_DURATION: Duration = Duration::from_millis(100);
/// A request waits this long for the cleaner before it accepts a narrow or slow segment: the time of one copy.
const LAST_RESORT_DELAY: Duration = Duration::from_secs(3);
/// If a copy has had no destination for this long, its victim's nodes have lost their reserve. It may
/// then take that of any nodes, but no more zones than it frees.
const FOREIGN_RESERVE_DELAY: Duration = Duration::from_secs(3);
/// If the other copies have freed no segment for this long, the empty zones are on too few nodes, and
/// a copy accepts the narrowest destination that takes fewer zones than it frees.
const NARROWING_DELAY: Duration = Duration::from_secs(10);
/// An accepted write waits this long for the cleaner, and for the tails of other shards, before it takes the
/// zones that are reserved for rebuilds.
const REPAIR_ZONE_DELAY: Duration = Duration::from_secs(15);

/// Why a segment is opened.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// No healthy segment has space.
    Space,
    /// The same, after no placement without avoided drives was found.
    LastResort,
    /// The same where only the zones that are reserved for rebuilds remain.
    AcceptedWrites,
    /// A copy returns the tail of its victim to the writers of other shards; see [`crate::tails`].
    Narrowing,
    /// The healthy segments have a backlog, so the new one shares no drive with them.
    Throughput,
}

pub struct PlacementRequest<'a> {
    /// That of the waiting stripes, if there are any.
    pub shard: Option<ShardId>,
    pub stream: Stream,
    pub purpose: Purpose,
    pub wait_duration: Duration,
    /// The uncovered part of the reservation for which the segment is opened.
    pub reservation: Option<&'a ReserveSpace>,
    /// The columns that the stream's usable segments have on each node.
    pub node_column_counts: &'a BTreeMap<NodeId, u32>,
}

pub struct ColumnPlacement {
    pub node: NodeId,
    /// The node chooses among these.
    pub drives: Vec<DriveId>,
    pub class: AllocationClass,
}

pub struct Placer {
    pub map: Arc<ClusterMap>,
    pub usage: Arc<ClusterUsage>,
    pub nodes: WritableNodes,
    /// Until when each drive that failed or delayed a request is avoided. A delay counts only for its
    /// own stream, because drives serve the streams with different priorities.
    suspected_drives: BTreeMap<(DriveId, Option<Stream>), Instant>,
    /// The same for each node that did not answer in time. It also stays here while it has a slow drive.
    /// A segment there would probably fail, so it comes last.
    silent_nodes: BTreeMap<NodeId, Instant>,
    /// Until when each node that failed a bind is not asked again, and its error.
    refusals: BTreeMap<NodeId, (Instant, Error)>,
    generator: ChaCha8Rng,
}

impl Placer {
    pub fn new(generator: ChaCha8Rng) -> Self {
        Self {
            map: Arc::default(),
            usage: Arc::default(),
            nodes: WritableNodes::new(&ClusterMap::default()),
            suspected_drives: BTreeMap::new(),
            silent_nodes: BTreeMap::new(),
            refusals: BTreeMap::new(),
            generator,
        }
    }

    pub fn set_inputs(&mut self, map: Arc<ClusterMap>, usage: Arc<ClusterUsage>, now: Instant) {
        if map.version > self.map.version {
            (self.nodes, self.map) = (WritableNodes::new(&map), map);
        }
        self.usage = usage;
        self.suspected_drives.retain(|_, end_time| now < *end_time);
        self.silent_nodes.retain(|node, end_time| {
            let mut drives = self.nodes.drives.get(node).into_iter().flatten();
            now < *end_time || drives.any(|drive| self.usage.slow_drives.contains(drive))
        });
        self.refusals.retain(|_, (end_time, _)| now < *end_time);
    }

    pub fn is_avoided(&self, drive: DriveId, stream: Stream) -> bool {
        [None, Some(stream)]
            .iter()
            .any(|&stream| self.suspected_drives.contains_key(&(drive, stream)))
            || self.usage.slow_drives.contains(&drive)
    }

    /// Whether the open segments of `stream` that have `drive` should be replaced.
    ///
    /// Other streams suspect a drive that is merely busy. A copy can wait for it, and its replacement
    /// would take a writable segment, so copies follow only their own findings and the map leader's.
    pub fn impairs_open_segments(&self, drive: DriveId, stream: Stream) -> bool {
        match stream {
            Stream::Survivor(_) => {
                self.suspected_drives.contains_key(&(drive, Some(stream)))
                    || self.usage.slow_drives.contains(&drive)
            }
            _ => self.is_avoided(drive, stream),
        }
    }

    /// Counts the avoided drives of each writable node that has any.
    fn count_avoided_drives(&self, stream: Stream) -> BTreeMap<NodeId, usize> {
        let suspected_drives = self.suspected_drives.keys().map(|(drive, _)| drive);
        let drives = suspected_drives.chain(&self.usage.slow_drives);
        let nodes = BTreeSet::from_iter(drives.filter_map(|&drive| self.find_node(drive)));
        let count_drives = |node| {
            let drives = self.nodes.drives.get(&node)?.iter();
            let count = drives
                .filter(|&&drive| self.is_avoided(drive, stream))
                .count();
            (count > 0).then_some((node, count))
        };
        nodes.into_iter().filter_map(count_drives).collect()
    }

    /// Counts the writable nodes that have a drive that is not avoided.
    pub fn count_unavoided_nodes(&self, stream: Stream) -> usize {
        let mut counts = self.count_avoided_drives(stream);
        counts.retain(|node, count| *count == self.nodes.drives[node].len());
        self.nodes.drives.len() - counts.len()
    }

    pub fn get_max_width(&self, stream: Stream) -> usize {
        match stream {
            Stream::Staging => MIN_COLUMN_COUNT,
            _ => self.nodes.get_width(),
        }
    }

    /// Returns how long a mount waits for a healthy segment before it shares that of another stream.
    /// Beside a faulty node, the cleaner may free none for a long time.
    pub fn get_sharing_delay(&self) -> Duration {
        let has_faulty_node =
            self.nodes.absent_node_count > 0 || !self.usage.slow_drives.is_empty();
        self.get_last_resort_delay() * u32::from(!has_faulty_node)
    }

    pub fn get_last_resort_delay(&self) -> Duration {
        LAST_RESORT_DELAY * u32::from(!self.usage.is_exhausted)
    }

    /// Lists the writable nodes on which a copy frees a usable zone.
    fn list_victim_nodes(&self, reservation: &ReserveSpace) -> BTreeSet<NodeId> {
        let find_writable_node = |drive: &DriveId| {
            let node = self.find_node(*drive)?;
            self.nodes
                .drives
                .get(&node)?
                .contains(drive)
                .then_some(node)
        };
        BTreeSet::from_iter(
            reservation
                .victim_drives
                .iter()
                .filter_map(find_writable_node),
        )
    }

    /// Returns the fewest columns that `request` accepts, and whether it accepts avoided drives.
    fn get_constraints(&self, request: &PlacementRequest) -> (usize, bool) {
        let (stream, max_width) = (request.stream, self.get_max_width(request.stream));
        let unavoided_count = self.count_unavoided_nodes(stream);
        let avoided_count = self.count_avoided_drives(stream).len();
        let is_overdue = request.wait_duration >= self.get_last_resort_delay();
        let reduced_width = self.nodes.get_min_width(PARITY_COLUMN_COUNT);
        // Copies avoid nodes at the price of a column only if all live data would fit that way.
        let narrow_share = unavoided_count.saturating_sub(PARITY_COLUMN_COUNT) as f64
            / (self.nodes.full_width - PARITY_COLUMN_COUNT) as f64
            * self.nodes.full_width as f64
            / (self.nodes.drives.len() + self.nodes.absent_node_count) as f64;
        let needs_avoided_nodes = matches!(stream, Stream::Survivor(_))
            && unavoided_count < max_width
            && self.usage.live_bytes as f64 > narrow_share * self.usage.capacity_bytes as f64;
        let min_width = match (stream, request.purpose) {
            (_, Purpose::Throughput) => unavoided_count.max(reduced_width),
            (_, Purpose::AcceptedWrites | Purpose::Narrowing) => MIN_COLUMN_COUNT,
            (Stream::Survivor(_), Purpose::Space) if needs_avoided_nodes => max_width,
            (Stream::Survivor(_), _) => match request.reservation {
                Some(copy) if request.wait_duration >= NARROWING_DELAY => copy.min_column_count,
                Some(copy) => copy.min_column_count.max(reduced_width),
                None => reduced_width,
            },
            _ if is_overdue => reduced_width,
            _ => self.nodes.get_min_width(avoided_count),
        };
        let min_width = min_width.clamp(MIN_COLUMN_COUNT, max_width);
        (
            min_width,
            matches!(
                request.purpose,
                Purpose::LastResort | Purpose::AcceptedWrites
            ) && (is_overdue || needs_avoided_nodes || unavoided_count < min_width),
        )
    }

    /// The drives of a node mostly fail together, so a fault of one makes all of them suspect.
    pub fn record_lag(&mut self, lag: &Lag, stream: Stream, now: Instant) {
        let (Lag::Faulty(drives) | Lag::Unexplained(drives)) = lag else {
            return;
        };
        for &drive in drives.iter().take(PARITY_COLUMN_COUNT) {
            self.suspect_drives([drive], Some(stream), now);
            if matches!(lag, Lag::Faulty(_)) && !self.usage.slow_drives.contains(&drive) {
                self.suspect_node(drive, now);
            }
        }
    }

    fn suspect_node(&mut self, drive: DriveId, now: Instant) {
        if let Some(node) = self.find_node(drive) {
            self.silent_nodes.insert(node, now + SUSPICION_DURATION);
            let drives = self.nodes.drives.get(&node).cloned().unwrap_or_default();
            self.suspect_drives(drives, None, now);
        }
    }

    fn suspect_drives(
        &mut self,
        drives: impl IntoIterator<Item = DriveId>,
        stream: Option<Stream>,
        now: Instant,
    ) {
        let entries = drives
            .into_iter()
            .map(|drive| ((drive, stream), now + SUSPICION_DURATION));
        self.suspected_drives.extend(entries);
    }

    /// Suspects `drive` or its whole node, unless `error` is a mere refusal.
    pub fn record_failure(&mut self, drive: DriveId, error: &Error, now: Instant) {
        if error.is_transient() {
            self.suspect_node(drive, now);
        } else if matches!(error, Error::DriveFailed { .. }) {
            self.suspect_drives([drive], None, now);
        }
    }

    /// Records that the node of `drive` failed a bind.
    pub fn record_refusal(&mut self, drive: DriveId, error: &Error, now: Instant) {
        self.record_failure(drive, error, now);
        let refusal = (now + REFUSAL_DURATION, error.clone());
        self.refusals
            .extend(self.find_node(drive).map(|node| (node, refusal)));
    }

    pub fn find_node(&self, drive: DriveId) -> Option<NodeId> {
        Some(self.map.drives.get(&drive)?.node)
    }

    pub fn lacks_open_zones(&self) -> bool {
        (self.refusals.values()).any(|(_, error)| matches!(error, Error::NoOpenZoneSlot { .. }))
    }

    /// Returns the node of each column, or why there are too few.
    ///
    /// A copy takes a zone of the cleaner's reserve only where its victim returns one (I13). Otherwise
    /// each copy of a narrow or degraded victim would turn a part of that reserve into an unwritten tail.
    pub fn choose_nodes(
        &mut self,
        request: &PlacementRequest,
    ) -> Result<Vec<ColumnPlacement>, String> {
        let Some(reservation) = request.reservation else {
            let class = request.stream.allocation_class();
            if self.usage.can_borrow_reserve
                && class == AllocationClass::Foreground
                && let Ok(columns) =
                    self.choose_columns(request, MAX_COLUMN_COUNT, |_| AllocationClass::Repair)
            {
                return Ok(columns);
            }
            let result = self.choose_columns(request, MAX_COLUMN_COUNT, |_| class);
            if result.is_err()
                && class == AllocationClass::Foreground
                && self.can_use_repair_zones(request.purpose, request.shard, request.wait_duration)
            {
                let request = PlacementRequest {
                    purpose: Purpose::AcceptedWrites,
                    ..*request
                };
                // A wider segment would take the zones of other shards' accepted writes.
                let width = compute_narrow_width(
                    self.get_promised_bytes(request.shard),
                    &self.map.parameters,
                );
                return self.choose_columns(&request, width, |_| AllocationClass::Repair);
            }
            return result;
        };
        let victim_nodes = self.list_victim_nodes(reservation);
        let get_class = |node| match victim_nodes.contains(&node) {
            true => AllocationClass::Clean,
            false => AllocationClass::Repair,
        };
        if let Some(width) = self.find_narrow_width(reservation, victim_nodes.len()) {
            let request = PlacementRequest {
                purpose: Purpose::Narrowing,
                ..*request
            };
            if let Ok(columns) = self.choose_columns(&request, width, get_class)
                && columns.len() == width
            {
                return Ok(columns);
            }
        }
        match self.choose_columns(request, MAX_COLUMN_COUNT, get_class) {
            Err(_) if request.wait_duration >= FOREIGN_RESERVE_DELAY => {
                self.choose_columns(request, victim_nodes.len(), |_| AllocationClass::Clean)
            }
            result => result,
        }
    }

    /// Whether a mount's stripe may take the zones that are reserved for rebuilds. Its bytes are accepted, and
    /// must wait neither for a deletion nor for an absent node. Further credit requires a segment, so this ends.
    pub fn can_use_repair_zones(
        &self,
        purpose: Purpose,
        shard: Option<ShardId>,
        wait_duration: Duration,
    ) -> bool {
        purpose == Purpose::LastResort
            && (self.usage.is_exhausted
                || wait_duration >= REPAIR_ZONE_DELAY
                    && self.get_promised_bytes(shard) > 0
                    && SpaceBacking::from_usage(&self.usage, &self.map).trusted_bytes == 0)
    }

    fn get_promised_bytes(&self, shard: Option<ShardId>) -> u64 {
        let report = shard.and_then(|shard| self.usage.shards.get(usize::from(shard.0)));
        report.map_or(0, ShardReport::get_promised_bytes)
    }

    /// Returns the width of a copy whose shard gives up its tails. With the garbage for a whole segment, a
    /// shard frees more zones at the full width.
    fn find_narrow_width(&self, copy: &ReserveSpace, freed_zone_count: usize) -> Option<usize> {
        let report = self.usage.shards.get(usize::from(copy.shard.0))?;
        let width = compute_narrow_width(copy.length_bytes, &self.map.parameters);
        (width <= freed_zone_count
            && report.maintenance.reclaimable_zone_count <= self.nodes.get_width() as u64
            && has_stalled_writer(&self.usage)
            && are_tails_unclaimed(&self.usage, copy.shard))
        .then_some(width)
    }

    /// Fails if a segment on `nodes` would take reserved zones that the cleaner may not get back (I13).
    ///
    /// The surplus parity of a narrow segment is reclaimed only with zones of further nodes. So reserved
    /// zones narrow no data, although those of a freed segment are reported one after another.
    fn check_reserve_use(
        &self,
        request: &PlacementRequest,
        nodes: &[NodeId],
    ) -> Result<(), String> {
        let (stream, width) = (request.stream, nodes.len());
        let exceeds_class =
            |class| (nodes.iter()).any(|&node| self.usage.count_available_zones(node, class) == 0);
        if matches!(
            request.purpose,
            Purpose::AcceptedWrites | Purpose::Narrowing
        ) || !exceeds_class(AllocationClass::Foreground)
        {
            return Ok(());
        }
        let source_width = match request.reservation {
            Some(copy) if request.wait_duration < NARROWING_DELAY => {
                self.list_victim_nodes(copy).len()
            }
            None if stream.allocation_class() == AllocationClass::Foreground => MAX_COLUMN_COUNT,
            _ => MIN_COLUMN_COUNT,
        };
        let min_width = (self
            .nodes
            .get_min_width(self.count_avoided_drives(stream).len()))
        .min(self.get_max_width(stream))
        .min(source_width);
        if width < min_width {
            return Err(format!(
                "{width} nodes can take a column for {stream:?}, but reserved zones require {min_width}"
            ));
        }
        let capacity_bytes =
            (width - PARITY_COLUMN_COUNT) as u64 * self.map.parameters.column_payload_bytes();
        if (request.reservation).is_some_and(|copy| copy.length_bytes > capacity_bytes)
            && exceeds_class(AllocationClass::Repair)
        {
            return Err(format!(
                "the copy does not fit the last zones of {width} nodes"
            ));
        }
        Ok(())
    }

    /// Prefers the nodes on which the stream uses the smallest share of the drives, so that its
    /// segments share no drive while others are unused, and then those with more empty zones.
    fn choose_columns(
        &mut self,
        request: &PlacementRequest,
        max_column_count: usize,
        get_class: impl Fn(NodeId) -> AllocationClass,
    ) -> Result<Vec<ColumnPlacement>, String> {
        let (min_width, are_avoided_drives_allowed) = self.get_constraints(request);
        if max_column_count < min_width {
            return Err(format!(
                "the copy frees {max_column_count} zones, but would take {min_width} of the reserve"
            ));
        }
        let stream = request.stream;
        let avoided_counts = self.count_avoided_drives(request.stream);
        let mut candidates = Vec::with_capacity(self.nodes.drives.len());
        for (&node, drives) in &self.nodes.drives {
            let avoided_count = avoided_counts.get(&node).copied().unwrap_or(0);
            let drive_count =
                drives.len() - avoided_count * usize::from(!are_avoided_drives_allowed);
            let class = get_class(node);
            let zone_count = match are_avoided_drives_allowed {
                true => self.usage.count_available_zones(node, class),
                false => self.usage.count_fast_zones(node, class),
            };
            let column_count = request.node_column_counts.get(&node).copied().unwrap_or(0);
            let used_share = f64::from(column_count) / drive_count as f64;
            if drive_count == 0
                || zone_count == 0
                || self.refusals.contains_key(&node)
                || request.purpose == Purpose::Throughput && used_share >= 1.0
            {
                continue;
            }
            let is_postponed = avoided_count == drives.len();
            // All shards see the same counts, and without the noise would choose the same nodes.
            let space: f64 = f64::from(zone_count) * self.generator.random_range(0.5..1.0);
            // The bits of floats that are not negative have their order.
            let rank = (
                self.silent_nodes.contains_key(&node),
                is_postponed,
                used_share.to_bits(),
                Reverse(space.to_bits()),
            );
            candidates.push(Reverse((rank, node)));
        }
        if candidates.len() < min_width {
            let refusal = self.refusals.values().next();
            return Err(format!(
                "{} nodes can take a column for {:?}, but {} are required{}",
                candidates.len(),
                stream,
                min_width,
                refusal.map_or_else(String::new, |(_, error)| format!("; {error}")),
            ));
        }
        let width = (candidates.len().min(max_column_count)).min(self.get_max_width(stream));
        let rack_limit = self
            .nodes
            .get_columns_per_rack(self.get_max_width(request.stream));
        let mut rack_counts = BTreeMap::<&String, usize>::new();
        let (mut candidates, mut columns, mut accepted_count) =
            (BinaryHeap::from(candidates), Vec::new(), 0);
        while accepted_count < width
            && let Some(Reverse((_, node))) = candidates.pop()
        {
            let excess_count = self.map.nodes[&node].rack.as_ref().map_or(0, |rack| {
                let count = rack_counts.entry(rack).or_default();
                *count += 1;
                count.saturating_sub(rack_limit)
            });
            accepted_count += usize::from(excess_count == 0);
            columns.push((excess_count, node));
        }
        let width = match self.nodes.rack_rule.get_limit() {
            None => width,
            Some(_) if accepted_count >= min_width => accepted_count,
            Some(_) => {
                return Err(format!(
                    "{accepted_count} nodes can take a column for {stream:?} within the rack limit of {rack_limit}, but {min_width} are required"
                ));
            }
        };
        columns.sort_by_key(|(excess_count, _)| *excess_count);
        columns.truncate(width);
        self.check_reserve_use(
            request,
            &Vec::from_iter(columns.iter().map(|entry| entry.1)),
        )?;
        // Parity columns serve no reads, so every node gets its share of them.
        columns.shuffle(&mut self.generator);
        let list_drives = |(_, node)| {
            let mut drives = self.nodes.drives[&node].clone();
            drives.retain(|&drive| {
                are_avoided_drives_allowed || !self.is_avoided(drive, request.stream)
            });
            ColumnPlacement {
                node,
                drives,
                class: get_class(node),
            }
        };
        Ok(columns.into_iter().map(list_drives).collect())
    }
}
