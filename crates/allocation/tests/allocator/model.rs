//! An allocator and a map leader, with drives that bind at once and report ten times per second.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use shinglefs_allocation::{Allocator, OpenTask, ShardTables, Task};
use shinglefs_placement::{ColumnPlacer, SpaceTracker};
use shinglefs_protocol::cluster::{
    ClusterMap, ClusterParameters, ClusterUsage, DriveInfo, NodeInfo, NodeLiveness, NodeMode,
    PlaceColumn, ShardReport,
};
use shinglefs_protocol::drive::{ColumnLocation, DriveReport};
use shinglefs_protocol::grant::{
    AdmitStripe, GrantEvent, GrantId, GrantStripe, GrantedStripe, ReserveSpace,
};
use shinglefs_protocol::segment::{Lifetime, Segment, SegmentLayout, SegmentState, Stream};
use shinglefs_protocol::share::Requester;
use shinglefs_protocol::{
    AllocationId, ClusterId, DriveId, Error, NodeId, Result, SegmentId, SessionId, ShardId, ZoneId,
};
use tokio::sync::oneshot;
use tokio::time::Instant;

pub const BULK: Stream = Stream::Bulk(Lifetime::Short);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

pub type Pending = oneshot::Receiver<Result<GrantedStripe>>;

#[derive(Default)]
pub struct Tables {
    pub open_segments: BTreeMap<SegmentId, Segment>,
    pub ended_session: Option<SessionId>,
}

impl ShardTables for Tables {
    fn find_open_segment(&self, segment: SegmentId) -> Option<&Segment> {
        self.open_segments.get(&segment)
    }

    fn has_session(&self, session: SessionId) -> bool {
        self.ended_session != Some(session)
    }
}

/// Drive `i` is `reports[i]`, and is on node `i / drives_per_node`.
pub struct Model {
    pub allocator: Allocator,
    pub tables: Tables,
    space: SpaceTracker,
    columns: ColumnPlacer,
    last_id: u64,
    pub map: ClusterMap,
    pub reports: Vec<DriveReport>,
    pub shard: ShardReport,
    /// Of the next reservations. Initially all drives.
    pub victim_drives: Vec<DriveId>,
    pub reservation_wait: Duration,
    pub now: Instant,
}

impl Model {
    pub fn new(node_count: u32, drives_per_node: u32, zone_count: u32, seed: u64) -> Self {
        let parameters = ClusterParameters {
            cluster: ClusterId(1),
            zone_size_bytes: 256 << 20,
        };
        let mut map = ClusterMap {
            parameters,
            ..ClusterMap::default()
        };
        let mut reports = Vec::new();
        for index in 0..node_count * drives_per_node {
            let (drive, node) = (DriveId(index.into()), NodeId(index / drives_per_node));
            map.nodes.insert(
                node,
                NodeInfo {
                    address: node.to_string().into(),
                    rack: None,
                    liveness: NodeLiveness::Up,
                    mode: NodeMode::Active,
                },
            );
            map.drives.insert(
                drive,
                DriveInfo {
                    node,
                    zone_count,
                    is_failed: false,
                    is_draining: false,
                    unverified_start_id: None,
                },
            );
            reports.push(DriveReport {
                drive,
                zone_count,
                empty_zone_count: zone_count,
                reserved_zone_count: (zone_count * 15 / 1000).max(2),
                foreground_open_zone_limit: 100,
                ..DriveReport::default()
            });
        }
        let now = Instant::now();
        let mut model = Self {
            allocator: Allocator::new(1, [].iter(), ChaCha8Rng::seed_from_u64(seed), now),
            tables: Tables::default(),
            space: SpaceTracker::new(Arc::default(), Arc::default(), now),
            columns: ColumnPlacer::default(),
            last_id: 0,
            reservation_wait: Duration::ZERO,
            victim_drives: map.drives.keys().copied().collect(),
            map,
            reports,
            shard: ShardReport::default(),
            now,
        };
        model.change_map(|_| {});
        model
    }

    pub fn change_map(&mut self, change: impl FnOnce(&mut ClusterMap)) {
        change(&mut self.map);
        self.map.version += 1;
        self.space.set_map(Arc::new(self.map.clone()));
        self.advance_time(REPORT_INTERVAL);
    }

    pub fn advance_time(&mut self, duration: Duration) -> Arc<ClusterUsage> {
        let end_time = self.now + duration;
        loop {
            self.now += REPORT_INTERVAL;
            for report in &self.reports {
                self.space.record_report(report);
            }
            let usage = self
                .space
                .update_usage(vec![self.shard.clone()], true, self.now);
            self.allocator
                .set_inputs(Arc::new(self.map.clone()), usage.clone(), self.now);
            self.allocator.advance_time(&self.tables);
            self.run_tasks();
            if self.now >= end_time {
                return usage;
            }
        }
    }

    /// A fence finds columns of unequal lengths.
    fn run_tasks(&mut self) {
        let tasks = self.allocator.dispatch_requests();
        let (has_tasks, mut bound_drives) = (!tasks.is_empty(), Vec::new());
        for task in tasks {
            match task {
                Task::Open(task) => {
                    let result = self.open_segment(&task, &mut bound_drives);
                    self.allocator.finish_open(task, result);
                }
                Task::Fence(task) => {
                    let results = (0..task.layout.columns.len() as u32).map(Ok).collect();
                    self.allocator.finish_fence(task, results);
                }
                Task::Resume(task) => self.allocator.finish_resume(task, None),
                Task::FinishZones(_) => {}
                Task::Seal(segments) => self
                    .tables
                    .open_segments
                    .retain(|id, _| !segments.contains(id)),
            }
        }
        if has_tasks {
            self.run_tasks();
        }
    }

    /// `bound_drives` has the drives of the concurrent tasks.
    fn open_segment(
        &mut self,
        task: &OpenTask,
        bound_drives: &mut Vec<DriveId>,
    ) -> Result<SegmentLayout, Vec<(DriveId, Error)>> {
        let allocation = AllocationId::new(ShardId::ROOT, 1, self.generate_id().0);
        let mut columns = Vec::new();
        for (drives, class) in task.columns.iter().zip(&task.classes) {
            let count_spare_zones = |&(drive, _): &(DriveId, bool)| {
                let report = &self.reports[drive.0 as usize];
                report
                    .empty_zone_count
                    .saturating_sub(class.count_reserved_zones(report.reserved_zone_count))
            };
            let usable_drives = drives.iter().filter(|entry| count_spare_zones(entry) > 0);
            let best = usable_drives.min_by_key(|entry| {
                (
                    entry.1 || bound_drives.contains(&entry.0),
                    Reverse(count_spare_zones(entry)),
                )
            });
            let drive = drives[0].0;
            let &(drive, _) = best.ok_or(vec![(drive, Error::NoEmptyZone { drive })])?;
            columns.push(ColumnLocation {
                drive,
                zone: ZoneId(1),
                allocation,
            });
        }
        let layout = SegmentLayout {
            id: SegmentId(allocation.0),
            columns,
        };
        for drive in layout.list_drives() {
            self.reports[drive.0 as usize].empty_zone_count -= 1;
            bound_drives.push(drive);
        }
        let row = Segment {
            layout: layout.clone(),
            stream: task.stream,
            state: SegmentState::Shared,
            epoch: task.epoch,
            committed_block_count: 0,
            live_bytes: 0,
            damaged_columns: 0,
            creation_time: Default::default(),
            write_clock_bytes: 0,
            loss: Default::default(),
        };
        self.tables.open_segments.insert(layout.id, row);
        Ok(layout)
    }

    fn generate_id(&mut self) -> GrantId {
        self.last_id += 1;
        GrantId(self.last_id)
    }

    /// Returns a request for a full stripe.
    pub fn build_request(&mut self, stream: Stream, session: u64) -> GrantStripe {
        GrantStripe {
            shard: ShardId::ROOT,
            stream,
            session: SessionId(session),
            id: self.generate_id(),
            length_bytes: self.map.parameters.max_stripe_payload_bytes() as u64,
            burst: Default::default(),
            wait_duration: Duration::ZERO,
            lag: None,
            reservation: None,
            events: Vec::new(),
        }
    }

    pub fn send_request(&mut self, request: GrantStripe) -> Pending {
        self.send_user_request(request, None)
    }

    pub fn send_user_request(
        &mut self,
        request: GrantStripe,
        requester: Option<Requester>,
    ) -> Pending {
        let (reply, receiver) = oneshot::channel();
        self.allocator.request_stripe(request, requester, reply);
        self.run_tasks();
        receiver
    }

    pub fn send_admission(
        &mut self,
        request: AdmitStripe,
        requester: Requester,
    ) -> oneshot::Receiver<Result<bool>> {
        let (reply, receiver) = oneshot::channel();
        self.allocator.request_admission(request, requester, reply);
        self.run_tasks();
        receiver
    }

    /// Expects an immediate grant.
    pub fn grant_stripe(&mut self, stream: Stream, session: u64) -> (GrantId, GrantedStripe) {
        let request = self.build_request(stream, session);
        (
            request.id,
            self.send_request(request).try_recv().unwrap().unwrap(),
        )
    }

    pub fn report_event(&mut self, stream: Stream, id: GrantId, event: GrantEvent) {
        self.allocator.record_events(stream, vec![(id, event)]);
        self.run_tasks();
    }

    pub fn reserve_segments(
        &mut self,
        segment_count: f64,
        min_column_count: usize,
    ) -> Result<GrantId> {
        let id = self.generate_id();
        self.send_reservation(id, segment_count, min_column_count)
    }

    pub fn send_reservation(
        &mut self,
        id: GrantId,
        segment_count: f64,
        min_column_count: usize,
    ) -> Result<GrantId> {
        let (reply, mut receiver) = oneshot::channel();
        let length_bytes =
            (segment_count * 8.0 * self.map.parameters.column_payload_bytes() as f64) as u64;
        let (shard, stream, session) = (ShardId::ROOT, Stream::Survivor(0), SessionId(0));
        self.allocator.request_reservation(
            ReserveSpace {
                shard,
                stream,
                session,
                id,
                length_bytes,
                min_column_count,
                wait_duration: self.reservation_wait,
                victim_drives: self.victim_drives.clone(),
            },
            reply,
        );
        self.run_tasks();
        receiver.try_recv().unwrap().map(|_| id)
    }

    /// Waits for the answer. Seals the granted segment, and returns the indexes of its drives.
    pub fn place_request(&mut self, request: GrantStripe) -> Result<Vec<usize>> {
        let mut pending = self.send_request(request);
        while pending.is_empty() {
            self.advance_time(REPORT_INTERVAL);
        }
        let layout = pending.try_recv().unwrap()?.layout;
        self.tables.open_segments.remove(&layout.id);
        self.allocator.advance_time(&self.tables);
        Ok(layout.list_drives().map(|drive| drive.0 as usize).collect())
    }

    pub fn allocate_segment(&mut self, stream: Stream) -> Result<Vec<usize>> {
        let request = GrantStripe {
            length_bytes: 1,
            ..self.build_request(stream, 0)
        };
        self.place_request(request)
    }

    pub fn place_column(&mut self, request: &PlaceColumn) -> Result<DriveId> {
        self.columns.place_column(&self.space, request)
    }
}
