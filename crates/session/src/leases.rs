//! Answers lookups, attribute queries and listings from leases, and otherwise from the shards.

mod lookups;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_protocol::activity::wait_history::WaitKind;
use shinglefs_protocol::file::{
    Attributes, DirectoryPage, EntryTarget, ExtentPage, FileKind, GetAttributes, ListDirectory,
    LookUp,
};
use shinglefs_protocol::lease::{
    CacheKey, LeaseHolder, Leased, POLL_HOLD_TIME, RENEWAL_DURATION, WaitForRecalls,
};
use shinglefs_protocol::range_lease::LONG_POLL_HOLD_TIME;
use shinglefs_protocol::session::ShardRequest;
use shinglefs_protocol::{FileError, InodeId, Result, SessionId, ShardId};
use shinglefs_routing::ClusterClient;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::lease_cache::{Lease, LeaseCache, Watcher};
use crate::{LeaseChannel, LeaseDelivery, OpenHandle, PendingHandle, WaitLog};

/// The result of a lookup.
#[derive(Clone, Copy, Debug)]
pub struct FoundEntry {
    pub target: EntryTarget,
    /// `None` if they need a query of their own.
    pub attributes: Option<Attributes>,
}

pub struct Leases {
    holder: Holder,
    pub(crate) waits: WaitLog,
    /// Each has a task that polls its shard.
    channels: Mutex<BTreeMap<ShardId, Arc<LeaseChannel>>>,
    deliveries: mpsc::UnboundedSender<LeaseDelivery>,
    recall_tasks: Mutex<JoinSet<()>>,
}

#[derive(Clone)]
struct Holder {
    cluster: ClusterClient,
    mount_id: u64,
    cache: Arc<Mutex<LeaseCache>>,
}

/// Keeps its keys out of the cache until it is dropped.
pub struct MutationGuard {
    cache: Arc<Mutex<LeaseCache>>,
    keys: Vec<CacheKey>,
}

impl Drop for MutationGuard {
    fn drop(&mut self) {
        self.cache.lock().end_mutation(&self.keys);
    }
}

impl Leases {
    pub(crate) fn new(
        cluster: ClusterClient,
        mount_id: u64,
        deliveries: mpsc::UnboundedSender<LeaseDelivery>,
    ) -> Self {
        let cache = Arc::new(Mutex::new(LeaseCache::new(cluster.environment().clone())));
        Self {
            holder: Holder {
                cluster,
                mount_id,
                cache,
            },
            waits: WaitLog::default(),
            channels: Mutex::default(),
            deliveries,
            recall_tasks: Mutex::default(),
        }
    }

    pub fn limit_records(&self, max_count: usize) {
        self.holder.cache.lock().limit_records(max_count);
    }

    pub fn begin_mutation(&self, keys: Vec<CacheKey>) -> MutationGuard {
        let cache = self.holder.cache.clone();
        cache.lock().begin_mutation(&keys);
        MutationGuard { cache, keys }
    }

    /// Records the attributes that a mutation returned for its parent.
    pub fn refresh_parent(&self, attributes: Attributes) {
        self.holder.cache.lock().refresh_parent(attributes);
    }

    /// Sets what runs when a watched name or watched attributes end or change.
    pub fn set_watcher(&self, watcher: Watcher) {
        self.holder.cache.lock().set_watcher(watcher);
    }

    /// Returns whether `location` is leased as that of `inode` for `duration` more, and then watches it.
    pub fn watch_entry(
        &self,
        location: (InodeId, &[u8]),
        inode: InodeId,
        duration: Duration,
    ) -> bool {
        (self.holder.cache.lock()).watch_entry(location, inode, duration)
    }

    /// Whether an unseal must wait for this mount before `inode` can change.
    pub fn has_seal_lease(&self, inode: InodeId) -> bool {
        self.holder.cache.lock().has_seal_lease(inode)
    }

    /// Counts a use of `attributes`. Returns whether they are watched, and leased for `duration` more.
    pub fn watch_attributes(&self, attributes: &Attributes, duration: Duration) -> bool {
        (self.holder.cache.lock()).watch_attributes(attributes, duration)
    }

    /// Returns the leased target of a name.
    pub fn find_target(&self, parent: InodeId, name: &[u8]) -> Option<EntryTarget> {
        self.holder.cache.lock().find_entry(parent, name)?
    }

    /// Answers a lookup from leases, if that saves a request.
    pub(crate) fn find_entry(&self, parent: InodeId, name: &[u8]) -> Option<Result<FoundEntry>> {
        let mut cache = self.holder.cache.lock();
        let Some(target) = cache.find_entry(parent, name)? else {
            return Some(Err(FileError::NotFound.into()));
        };
        let attributes = cache.find_attributes(target.inode);
        (attributes.is_some() || target.inode.shard() != parent.shard())
            .then_some(Ok(FoundEntry { target, attributes }))
    }

    /// Asks the shard. With `handle`, it also opens a small file for [`Self::take_opened_file`].
    pub(crate) async fn fetch_entry(
        &self,
        parent: InodeId,
        name: &Bytes,
        handle: Option<(SessionId, PendingHandle)>,
    ) -> Result<FoundEntry> {
        let handle_id = (handle.as_ref()).map(|(session, handle)| (*session, handle.sequence()));
        let send_request = |holder| async move {
            let request = LookUp {
                holder,
                parent,
                name: name.clone(),
                handle: handle_id,
            };
            self.query_shard(request).await
        };
        self.request_lease(parent.shard(), send_request, |cache, lease, response| {
            if let Some(lease) = lease {
                cache.insert_entry(lease, (parent, name.clone()), &response, &[]);
                if let Some(((_, handle), page)) = handle.zip(response.page) {
                    let handle = handle.into_open_handle(page.attributes.inode);
                    cache.insert_opened_file(lease, handle, page);
                }
            }
            let target = response.target.ok_or(FileError::NotFound)?;
            let attributes =
                (response.attributes).map(|attributes| prefer_cached(cache, attributes));
            Ok(FoundEntry { target, attributes })
        })
        .await?
    }

    pub(crate) fn has_opened_file(&self, inode: InodeId) -> bool {
        self.holder.cache.lock().has_opened_file(inode)
    }

    pub(crate) fn take_opened_file(&self, inode: InodeId) -> Option<(OpenHandle, ExtentPage)> {
        self.holder.cache.lock().take_opened_file(inode)
    }

    pub fn find_attributes(&self, inode: InodeId) -> Option<Attributes> {
        self.holder.cache.lock().find_attributes(inode)
    }

    pub async fn fetch_attributes(&self, inode: InodeId) -> Result<Attributes> {
        let send_request = |holder| self.query_shard(GetAttributes { holder, inode });
        self.request_lease(inode.shard(), send_request, |cache, lease, attributes| {
            let Some(lease) = lease else {
                return attributes;
            };
            cache.insert_attributes(lease, attributes);
            prefer_cached(cache, attributes)
        })
        .await
    }

    /// Returns the first page of a listing.
    pub async fn list_directory(&self, directory: InodeId) -> Result<Arc<DirectoryPage>> {
        if let Some(page) = self.holder.cache.lock().find_listing(directory) {
            return Ok(page);
        }
        let send_request = |holder| self.query_shard(ListDirectory { holder, directory });
        self.request_lease(directory.shard(), send_request, |cache, lease, page| {
            let page = Arc::new(page);
            if let Some(lease) = lease {
                cache.insert_listing(lease, directory, page.clone());
            }
            page
        })
        .await
    }

    async fn query_shard<R: ShardRequest>(&self, request: R) -> Result<R::Response> {
        let _wait = self.waits.begin_call(WaitKind::RoundTrip);
        self.holder.cluster.call_shard(&request).await
    }

    /// Sends a request, applies its renewal, and passes its lease and value to `insert_value`.
    async fn request_lease<T, R, F: Future<Output = Result<Leased<T>>>>(
        &self,
        shard: ShardId,
        send_request: impl FnOnce(LeaseHolder) -> F,
        insert_value: impl FnOnce(&mut LeaseCache, Option<Lease>, T) -> R,
    ) -> Result<R> {
        let request = self.holder.cache.lock().begin_request(shard);
        let reply = send_request(self.holder.acknowledge_recalls(shard)).await?;
        let mut cache = self.holder.cache.lock();
        let lease = cache.apply_renewal(request, &reply);
        let output = insert_value(&mut cache, lease, reply.value);
        drop(cache);
        self.get_channel(shard).poll_requested.notify_one();
        Ok(output)
    }

    pub fn get_channel(&self, shard: ShardId) -> Arc<LeaseChannel> {
        let mut channels = self.channels.lock();
        let channel = channels.entry(shard).or_insert_with(|| {
            let channel = Arc::new(LeaseChannel::new(shard, self.deliveries.clone()));
            let task = self.holder.clone().receive_recalls(shard, channel.clone());
            self.recall_tasks.lock().spawn(task);
            channel
        });
        channel.clone()
    }
}

impl Holder {
    fn acknowledge_recalls(&self, shard: ShardId) -> LeaseHolder {
        LeaseHolder {
            mount_id: self.mount_id,
            acknowledged: self.cache.lock().get_recall_cursor(shard),
        }
    }

    /// Polls only while a change may wait for this mount, so an idle mount sends nothing.
    async fn receive_recalls(self, shard: ShardId, channel: Arc<LeaseChannel>) {
        loop {
            if !self.cache.lock().maintain_shard(shard) && !channel.has_leases() {
                channel.poll_requested.notified().await;
                continue;
            }
            let mut generation = channel.poll_generation.subscribe();
            let maintain_cache = async {
                loop {
                    let is_active = self.cache.lock().maintain_shard(shard);
                    match is_active {
                        true => sleep(POLL_HOLD_TIME).await,
                        false => channel.poll_requested.notified().await,
                    }
                }
            };
            tokio::select! {
                biased;
                () = self.poll_shard(shard, &channel) => {}
                _ = generation.changed() => {}
                () = maintain_cache => {}
            }
        }
    }

    async fn poll_shard(&self, shard: ShardId, channel: &LeaseChannel) {
        let request = WaitForRecalls {
            shard,
            holder: self.acknowledge_recalls(shard),
            event_cursor: channel.find_cursor(),
        };
        let hold_time = (request.event_cursor).map_or(POLL_HOLD_TIME, |_| LONG_POLL_HOLD_TIME);
        match (self
            .cluster
            .call_known_leader(&request, hold_time + POLL_HOLD_TIME))
        .await
        {
            Ok((recalls, events)) => {
                self.cache.lock().apply_recalls(shard, &recalls);
                match (request.event_cursor, events) {
                    (Some(cursor), Some(events)) => {
                        return channel.receive_events(cursor.session, events);
                    }
                    (Some(_), None) => {}
                    (None, _) => return,
                }
            }
            Err(error) => tracing::debug!(%shard, %error, "cannot receive lease recalls"),
        }
        channel.find_leader();
        sleep(RENEWAL_DURATION).await;
    }
}

/// The cached attributes of a directory also have the times of this mount's later changes.
fn prefer_cached(cache: &mut LeaseCache, attributes: Attributes) -> Attributes {
    let is_directory = attributes.kind == FileKind::Directory;
    (is_directory
        .then(|| cache.find_attributes(attributes.inode))
        .flatten())
    .unwrap_or(attributes)
}
