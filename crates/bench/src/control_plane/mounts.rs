//! Library clients that send a mount's control requests, and no data.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::drive::{ColumnLocation, IoClass, ReadBlocks};
use shinglefs_protocol::grant::{GrantEvent, GrantId, GrantStripe, ReportGrants};
use shinglefs_protocol::segment::{Lifetime, Stream};
use shinglefs_protocol::{AllocationId, Error, FileError, InodeId, ShardId, ZoneId};
use shinglefs_session::Sessions;
use tokio::time::sleep;

use super::layout::{Layout, MEASURED_NODE, PARAMETERS};

/// A job has 64 of 1,500 mounts.
const JOB_MOUNT_DIVISOR: u32 = 23;
/// The stripes that a mount asks for before it sends the first.
const GRANT_WINDOW: usize = 4;
/// A seek, a cell and a flush.
const APPEND_DURATION: Duration = Duration::from_millis(60);
/// A reader's share of 100 GB/s is a file of 3 MB in this time.
const FILE_INTERVAL: Duration = Duration::from_millis(43);
const DRIVE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Writers {
    /// One job's mounts, on the root's shard.
    OneJob,
    /// The root's shard's share of `AllShards`.
    OneShard,
    /// Every mount, on its own shard.
    AllShards,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Burst {
    pub start_time: SystemTime,
    pub writers: Writers,
    /// A burst opens its own segments, unless an earlier one had the same lifetime.
    pub lifetime: Lifetime,
}

#[derive(Clone)]
pub struct Mount {
    pub layout: Layout,
    pub index: u32,
    pub sessions: Sessions,
}

impl Mount {
    fn get_own_shard(&self) -> ShardId {
        ShardId((self.index % u32::from(self.layout.shard_count)) as u16)
    }

    /// Opens sessions with two shards, and a connection to the measured node.
    pub async fn connect(self) -> Result<Self> {
        for shard in [ShardId::ROOT, self.get_own_shard()] {
            self.sessions.wait_for_session(shard).await;
        }
        let drive = (self.layout.list_drives(MEASURED_NODE).next()).expect("a node has drives");
        let (cluster, zone) = (self.sessions.cluster(), ZoneId(1));
        let allocation = AllocationId(self.layout.find_column(drive, zone).0.0);
        let read = ReadBlocks {
            location: ColumnLocation {
                drive,
                zone,
                allocation,
            },
            first_block: 0,
            block_count: 1,
            class: IoClass::Read,
            slack: Duration::ZERO,
        };
        while let Err(error) = (cluster.call_drive(drive, &read, Vec::new(), DRIVE_TIMEOUT)).await {
            ensure!(error.is_transient(), error);
            sleep(APPEND_DURATION).await;
        }
        Ok(self)
    }

    /// Sends the root's shard its share of a reader's lookups, for ever.
    pub async fn run_lookups(self) {
        let interval = FILE_INTERVAL * self.layout.shard_count.into();
        for index in 0_u64.. {
            sleep(interval.mul_f64(2.0 * rand::random::<f64>())).await;
            let name = format!("{}-{index}", self.index).into();
            let result = self.sessions.look_up(InodeId::ROOT, &name, true).await;
            assert_eq!(result.err(), Some(FileError::NotFound.into()));
        }
    }

    /// Returns the time from the burst's start to each grant.
    pub async fn run_burst(self, burst: Burst) -> Result<Vec<Duration>> {
        let shard = match burst.writers {
            Writers::OneJob if self.index.is_multiple_of(JOB_MOUNT_DIVISOR) => ShardId::ROOT,
            Writers::OneShard if self.get_own_shard() == ShardId::ROOT => ShardId::ROOT,
            Writers::AllShards => self.get_own_shard(),
            _ => return Ok(Vec::new()),
        };
        sleep((burst.start_time.duration_since(SystemTime::now())).unwrap_or_default()).await;
        try_join_all((0..GRANT_WINDOW).map(|_| self.hold_stripe(shard, burst))).await
    }

    async fn hold_stripe(&self, shard: ShardId, burst: Burst) -> Result<Duration> {
        let (cluster, stream) = (self.sessions.cluster(), Stream::Bulk(burst.lifetime));
        let id = GrantId(rand::random());
        let stripe = loop {
            let request = GrantStripe {
                burst: Default::default(),
                shard,
                stream,
                session: self.sessions.wait_for_session(shard).await,
                id,
                length_bytes: PARAMETERS.max_stripe_payload_bytes() as u64,
                wait_duration: burst.start_time.elapsed().unwrap_or_default(),
                lag: None,
                reservation: None,
                events: Vec::new(),
            };
            match cluster.call_shard(&request).await {
                Err(Error::NoWritableSegment { .. }) => {}
                Err(Error::SessionExpired { .. }) => sleep(APPEND_DURATION).await,
                result => break result?,
            }
        };
        let latency = burst.start_time.elapsed().unwrap_or_default();
        let nodes =
            (stripe.layout.list_drives()).map(|drive| drive.0 % u64::from(self.layout.node_count));
        let node_count = std::collections::BTreeSet::from_iter(nodes).len();
        ensure!(
            node_count == stripe.layout.columns.len(),
            "{stripe:?} has two columns on one node"
        );
        sleep(APPEND_DURATION).await;
        let events = vec![(id, GrantEvent::Released)];
        cluster
            .call_shard(&ReportGrants {
                shard,
                stream,
                events,
            })
            .await?;
        Ok(latency)
    }
}
