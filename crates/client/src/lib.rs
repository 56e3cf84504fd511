//! The filesystem API of one mount, on inode ids and without errno values or FUSE types.
//!
//! The caller checks permissions. Every operation retries transient failures without limit, and is
//! cancelled by dropping its future; a cancelled mutation may still take effect.

mod activity;
mod copies;
mod file;
mod locks;
mod mmap;
mod namespace;
mod open_inodes;
mod rate_limiter;
mod read;
mod space;
mod takeover;
pub mod write;

use std::sync::Arc;

use parking_lot::Mutex;
use shinglefs_protocol::Result;
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::segment::StripeAddress;
use shinglefs_protocol::share::Requester;
use shinglefs_routing::ClusterClient;
use shinglefs_segment::{NeighborReader, SegmentReader, SegmentWriter};
use shinglefs_session::{Leases, Sessions};

pub use activity::{ActivityRecorder, CompletedFlush};
pub use copies::CopyMode;
pub use file::File;
pub use locks::{ExclusiveLock, LockRequest, LockSet};
pub use mmap::{ChangeKind, CopiedWrite, PAGE_BYTES, RangeChange, RecordSeal, SpillFile};
pub use namespace::NewInode;
pub use namespace::directory::Directory;
pub use open_inodes::Access;
pub use read::{Fingerprint, ReadingThreads, SeekTarget};
pub use shinglefs_session::OpenHandle;
pub use space::SpaceStatistics;
pub use takeover::description::FileDescription;
pub use takeover::records::{InheritedRecords, Record, RecordKind, RecordStore, RecordValue};
pub use write::records::DroppedPages;
pub use write::{
    ErrorReport, LockRequirement, PageInvalidator, RangeLease, RecordLease, WritePosition,
};

use mmap::PageStore;
use namespace::directory_scans::DirectoryScans;
use namespace::name_predictor::NamePredictor;
use namespace::rename_turns::RenameTurnTable;
use namespace::reserved_ids::InodeReservations;
pub use namespace::reserved_ids::ReservedIds;
use open_inodes::OpenInodeTable;
use read::PrefetchCache;
use read::byte_cache::ByteCache;
use write::WritePipeline;

use crate::namespace::acl_cache::AclCache;

/// The small read cache takes this fraction of `ClientConfig::read_buffer_bytes` in addition.
const SMALL_READ_CACHE_DIVISOR: usize = 64;

/// The same for the neighbors of small files, while they are being read.
const NEIGHBOR_CACHE_DIVISOR: usize = 16;

/// The memory budgets of a mount.
#[derive(Clone, Copy, Debug)]
pub struct ClientConfig {
    /// Written bytes that are not committed yet. Writes stall above it.
    pub write_buffer_bytes: usize,
    /// Prefetched bytes that are not read yet. Prefetching pauses above it. It shrinks to 1/24
    /// as the write buffer fills.
    pub read_buffer_bytes: usize,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            write_buffer_bytes: 608 << 20,
            read_buffer_bytes: 768 << 20,
        }
    }
}

impl ClientConfig {
    fn get_prefetch_limit(&self, written_bytes: usize) -> usize {
        let lendable_bytes = (self.read_buffer_bytes - self.read_buffer_bytes / 24) as u128;
        let lent_bytes = lendable_bytes * written_bytes as u128 / self.write_buffer_bytes as u128;
        self.read_buffer_bytes - lent_bytes as usize
    }

    /// Returns the most bytes that both buffers hold together.
    pub fn get_total_bytes(&self) -> usize {
        let write_bytes = self.write_buffer_bytes;
        (write_bytes + self.get_prefetch_limit(write_bytes)).max(self.read_buffer_bytes)
    }
}

/// One mount's view of the filesystem. Its methods must be called inside a tokio runtime.
#[derive(Clone)]
pub struct Client {
    state: Arc<ClientState>,
}

struct ClientState {
    config: ClientConfig,
    activity: ActivityRecorder,
    cluster: ClusterClient,
    sessions: Sessions,
    pipeline: WritePipeline,
    reader: SegmentReader,
    neighbor_reader: NeighborReader,
    prefetch_cache: Mutex<PrefetchCache>,
    /// Recent small reads of files that are open for writing, which bypass the kernel's page cache. A
    /// database repeats them after each change by another process. The key is a stripe, an offset and
    /// a length, so no entry is ever stale.
    small_read_cache: Mutex<ByteCache<(StripeAddress, u32, u32)>>,
    page_store: Arc<PageStore>,
    acl_cache: AclCache,
    open_inodes: Mutex<OpenInodeTable>,
    directory_scans: Mutex<DirectoryScans>,
    name_predictor: Mutex<NamePredictor>,
    inode_reservations: InodeReservations,
    rename_turns: RenameTurnTable,
}

impl Client {
    pub fn new(cluster: ClusterClient, config: ClientConfig) -> Self {
        Self::with_sessions(Sessions::new(cluster), config)
    }

    /// `sessions` must be unused.
    pub fn with_sessions(sessions: Sessions, config: ClientConfig) -> Self {
        let cluster = sessions.cluster().clone();
        let reader = SegmentReader::new(cluster.clone());
        let writer = SegmentWriter::with_reader(&reader, sessions.clone());
        let cell_bytes = cluster.get_map().parameters.max_cell_payload_bytes();
        let state = ClientState {
            config,
            activity: ActivityRecorder::new(cluster.clone(), writer.waits().clone()),
            pipeline: WritePipeline::new(writer, sessions.clone(), config.write_buffer_bytes),
            neighbor_reader: NeighborReader::new(
                reader.clone(),
                config.read_buffer_bytes / NEIGHBOR_CACHE_DIVISOR,
            ),
            reader,
            prefetch_cache: Mutex::new(PrefetchCache::new(
                config.read_buffer_bytes as u64,
                cell_bytes as u64,
            )),
            small_read_cache: Mutex::new(ByteCache::new(
                config.read_buffer_bytes / SMALL_READ_CACHE_DIVISOR,
            )),
            page_store: Arc::default(),
            acl_cache: AclCache::default(),
            open_inodes: Mutex::default(),
            name_predictor: Mutex::default(),
            inode_reservations: InodeReservations::default(),
            rename_turns: RenameTurnTable::default(),
            directory_scans: Mutex::new(DirectoryScans::new()),
            sessions,
            cluster,
        };
        Self {
            state: Arc::new(state),
        }
    }

    pub fn cluster(&self) -> &ClusterClient {
        &self.state.cluster
    }

    pub fn activity(&self) -> &ActivityRecorder {
        &self.state.activity
    }

    fn rate_limiter(&self) -> &rate_limiter::RateLimiter {
        &self.state.activity.rate_limiter
    }

    /// Returns what [`shinglefs_rpc::run_for_requester`] needs to charge work to user `uid`.
    pub fn create_requester(&self, uid: u32) -> Requester {
        let weight = self.cluster().get_map().get_user_share(uid).weight;
        Requester { uid, weight }
    }

    pub fn mount_id(&self) -> u64 {
        self.state.sessions.mount_id()
    }

    pub fn leases(&self) -> &Leases {
        self.state.sessions.leases()
    }

    /// Adapts the prefetch budget to the buffered writes. Called before each read and write.
    fn balance_buffers(&self) {
        let state = &self.state;
        let written_bytes = state.pipeline.count_buffered_bytes();
        let limit_bytes = state.config.get_prefetch_limit(written_bytes);
        state.prefetch_cache.lock().set_budget(limit_bytes as u64);
    }

    /// Returns the wall time that this mount gives to modifications.
    pub fn get_time(&self) -> Timestamp {
        self.cluster().environment().get_wall_time().into()
    }

    /// Commits the buffered writes of all files. Also fails for a dropped write that no call has reported.
    pub async fn flush_all(&self) -> Result<()> {
        self.flush_files(true).await
    }

    /// Does the same for a caller that may ignore the result, so each error stays due to its writer.
    pub async fn sync_all(&self) -> Result<()> {
        self.flush_files(false).await
    }

    async fn flush_files(&self, is_report: bool) -> Result<()> {
        let (inodes, pipeline) = (self.list_writable_inodes(), &self.state.pipeline);
        let flushes = inodes
            .iter()
            .map(|inode| inode.flush_with_stores(&inode.buffer));
        let mut results = futures::future::join_all(flushes).await;
        for inode in pipeline.list_incomplete_files() {
            if pipeline.access_dropped_writes(inode, |record| record.is_reported()) == Some(false) {
                results.push(pipeline.refresh_dropped_writes(inode).await);
                results.extend(
                    pipeline.access_dropped_writes(inode, |record| match is_report {
                        true => record.report_once(ErrorReport::Close),
                        false => record.check_file(),
                    }),
                );
            }
        }
        results.into_iter().collect()
    }

    /// Counts the files that lack bytes which this mount has accepted and dropped.
    pub fn count_incomplete_files(&self) -> usize {
        self.state.pipeline.list_incomplete_files().len()
    }

    /// Makes every later write fail, so that [`Client::flush_all`] covers each accepted one.
    pub fn refuse_writes(&self) {
        self.state.pipeline.refuse_writes();
    }

    /// Commits all buffered writes, then ends the sessions, which releases all locks and handles.
    pub async fn close(&self) -> Result<()> {
        let result = self.flush_all().await;
        self.state.sessions.close().await;
        result
    }
}
