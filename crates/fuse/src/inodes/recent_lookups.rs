//! Detects that another mount has moved an inode between the two lookups of a `rename`.
//!
//! If both return one node, the kernel reports success without a request. It makes them while it holds
//! the locks of both parents. Any other lookup of a new name follows a `GETATTR` of its parent, unless
//! the parent's attributes have a TTL.

use std::time::{Duration, Instant};

use fuser::INodeNo;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, FileKind};

use crate::context::callers::Caller;
use crate::inodes::aliases::Location;
use crate::kernel::node_calls::{CALL_TIMEOUT, LOCK_TIMEOUT, NodeCalls};

/// The id of all threads outside the mount's pid namespace.
pub const UNKNOWN_THREAD_ID: u32 = 0;
/// A full generation replaces the older one.
const MAX_GENERATION_THREAD_COUNT: usize = 16 * 1024;
/// A rename revalidates each of its names, and may then look it up again.
const MAX_CALL_LOOKUP_COUNT: usize = 4;
/// For more names of one file, a wait for their directories is cheaper than their lookups.
const MAX_CHECKED_LINK_COUNT: usize = 2;

/// The location of a lookup, and the inode that it found.
type Lookup = (Location, Option<InodeId>);

/// The lookups of each thread since its latest `GETATTR`. The newer generation is the first.
#[derive(Default)]
pub struct RecentLookups(Mutex<[FxHashMap<u32, Vec<Lookup>>; 2]>);

impl RecentLookups {
    /// Returns the earlier lookups.
    pub fn add_lookup(&self, thread_id: u32, lookup: Lookup) -> Vec<Lookup> {
        if thread_id == UNKNOWN_THREAD_ID {
            return Vec::new();
        }
        let earlier = self.take_lookups(thread_id);
        let kept = &earlier[earlier.len().saturating_sub(MAX_CALL_LOOKUP_COUNT)..];
        let [newer, older] = &mut *self.0.lock();
        if newer.len() >= MAX_GENERATION_THREAD_COUNT {
            *older = std::mem::take(newer);
        }
        newer.insert(thread_id, [kept, &[lookup]].concat());
        earlier
    }

    pub fn take_lookups(&self, thread_id: u32) -> Vec<Lookup> {
        (self.0.lock().iter_mut())
            .find_map(|generation| generation.remove(&thread_id))
            .unwrap_or_default()
    }
}

/// Returns `None` unless `/proc` shows a rename or a common other call. A 32-bit process has other numbers.
async fn is_renaming(thread_id: u32) -> Option<bool> {
    let thread = Caller::from_thread_id(thread_id)?;
    let call = thread.read_system_call(LOCK_TIMEOUT).await?;
    (call.is_rename() || call.is_query() || call.number == libc::SYS_openat)
        .then(|| call.is_rename())
}

pub struct RenameDetector(pub NodeCalls);

impl RenameDetector {
    /// Whether a thread that has made the `earlier` lookups renames the inode to `location`, from a name
    /// that it no longer has.
    pub async fn is_second_lookup(
        &self, thread_id: u32, earlier: &[Lookup], location: &Location, attributes: &Attributes,
        lock_timeout: Duration,
    ) -> bool {
        let is_source =
            |(other, inode): &&Lookup| other != location && *inode == Some(attributes.inode);
        match earlier.iter().find(is_source) {
            Some((source, _)) if self.has_both_links(attributes, source, location).await => false,
            Some(_) if !self.0.ttls.may_be_cached(location.0) => true,
            Some((source, _)) => Box::pin(self.may_rename(thread_id, source.0, lock_timeout)).await,
            None => false,
        }
    }

    /// Whether a thread may rename the directory `inode` to `location`, from a former name with a TTL.
    pub async fn has_cached_source(
        &self, thread_id: u32, inode: InodeId, location: &Location,
    ) -> bool {
        let Some((directory, _)) = self.0.ttls.find_other_name(inode, location) else {
            return false;
        };
        let check_source = async {
            let is_rename = is_renaming(thread_id).await;
            if is_rename == Some(true) {
                return true;
            }
            let is_locked = self.0.is_locked(directory, LOCK_TIMEOUT).await;
            if is_locked != Some(true) {
                self.0.ttls.set_cached_location(INodeNo(inode.0), None);
            }
            is_rename.or(is_locked).unwrap_or(true)
        };
        Box::pin(check_source).await
    }

    /// Whether the call of a thread may be a rename from `directory`, whose lock it then holds.
    async fn may_rename(&self, thread_id: u32, directory: INodeNo, lock_timeout: Duration) -> bool {
        match is_renaming(thread_id).await {
            Some(is_rename) => is_rename,
            None => (self.0.is_locked(directory, lock_timeout).await).unwrap_or(true),
        }
    }

    /// Records that a thread without an id has got `node` for `location`.
    pub fn record_anonymous_lookup(&self, node: INodeNo, location: Location) {
        self.0.nodes.access_node(InodeId(node.0), |node| {
            node.anonymous_lookups
                .retain(|(other, _)| *other != location);
            node.anonymous_lookups.reserve_exact(1);
            node.anonymous_lookups.push((location, Instant::now()));
        });
    }

    /// Records that each rename has ended that was between its lookups in `directory` at `time`.
    pub fn record_lock_release(&self, directory: INodeNo, time: Instant) {
        self.0.nodes.access_node(InodeId(directory.0), |node| {
            node.unlocked_time = node.unlocked_time.max(time)
        });
    }

    /// Waits for the calls of threads without an id that have found the inode at a name that it no
    /// longer has. Returns `false` after `lock_timeout`, because the caller may be one of them.
    /// With a `request_time`, it also does so for a recent call in a directory that it cannot reach.
    pub async fn wait_for_renames(
        &self, location: &Location, attributes: &Attributes, lock_timeout: Duration,
        request_time: Option<Instant>,
    ) -> bool {
        let sources = self.list_possible_sources(attributes, location);
        for (source, lookup_time) in &sources {
            if sources.len() <= MAX_CHECKED_LINK_COUNT
                && self.has_both_links(attributes, source, location).await
            {
                continue;
            }
            let start_time = Instant::now();
            let is_recent = request_time.is_some_and(|time| time < *lookup_time + CALL_TIMEOUT);
            if Box::pin(self.0.is_locked(source.0, lock_timeout))
                .await
                .unwrap_or(is_recent)
            {
                return false;
            }
            self.record_lock_release(source.0, start_time);
        }
        true
    }

    /// Also removes the records of the calls that have ended.
    fn list_possible_sources(
        &self, attributes: &Attributes, target: &Location,
    ) -> Vec<(Location, Instant)> {
        let nodes = &self.0.nodes;
        let directory = nodes
            .directories
            .read()
            .select_node(attributes.inode, target);
        let id = directory.map_or(attributes.inode, |node| InodeId(node.0));
        let mut sources = Vec::new();
        for lookup in nodes
            .access_node(id, |node| node.anonymous_lookups.clone())
            .unwrap_or_default()
        {
            let (source, time) = &lookup;
            let unlocked_time = nodes.access_node(InodeId(source.0.0), |node| node.unlocked_time);
            if unlocked_time.is_none_or(|unlocked_time| *time < unlocked_time) {
                nodes.access_node(id, |node| {
                    node.anonymous_lookups.retain(|other| *other != lookup)
                });
            } else if nodes.hash_location(source) != nodes.hash_location(target) {
                sources.push(lookup);
            }
        }
        sources
    }

    /// A rename between two links of one file does nothing. A single link that moves between the queries
    /// of its names also sets the change times of the file and of the target's directory. A user without
    /// write permission there can set only the first.
    async fn has_both_links(
        &self, attributes: &Attributes, source: &Location, target: &Location,
    ) -> bool {
        let (nodes, inode) = (&self.0.nodes, attributes.inode);
        let compare_links = async {
            for witness in [inode, nodes.get_inode(target.0)] {
                let get_time =
                    async || Some(nodes.client.get_attributes(witness).await.ok()?.change_time);
                let earlier_time = get_time().await;
                if !nodes.is_at_location(inode, source).await
                    || !nodes.is_at_location(inode, target).await
                {
                    return false;
                }
                if earlier_time.is_some() && get_time().await == earlier_time {
                    return true;
                }
            }
            false
        };
        attributes.kind != FileKind::Directory
            && attributes.link_count > 1
            && Box::pin(compare_links).await
    }
}
