//! Replaces the sessions of the processes that have served a mount before this one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use shinglefs_protocol::session::ReplacedSessions;
use shinglefs_protocol::{InodeId, ShardId};
use tokio::sync::oneshot;

use crate::{OpenHandle, Sessions};

/// Completes with the first session of one shard.
pub type SessionReplacement = Shared<BoxFuture<'static, Arc<ReplacedSessions>>>;

pub(crate) struct Predecessors {
    pub mount_ids: Vec<u64>,
    pub result_sender: oneshot::Sender<ReplacedSessions>,
}

impl Sessions {
    /// Makes the first session of each shard replace those of the mounts `predecessor_ids`, and returns a
    /// handle of each of their open `inodes`. No shard may have been used yet.
    pub fn replace_sessions(
        &self,
        predecessor_ids: &[u64],
        inodes: &BTreeSet<InodeId>,
    ) -> (
        BTreeMap<InodeId, OpenHandle>,
        BTreeMap<ShardId, SessionReplacement>,
    ) {
        let (mut handles, mut replacements) = (BTreeMap::new(), BTreeMap::new());
        let mut links = self.0.links.lock();
        assert!(links.is_empty(), "a session precedes the takeover");
        let shards = (self.cluster().get_map().list_shards())
            .chain(inodes.iter().map(|inode| inode.shard()));
        for shard in BTreeSet::from_iter(shards) {
            let link = self.create_link(shard);
            for &inode in inodes.iter().filter(|inode| inode.shard() == shard) {
                handles.insert(inode, link.handles.open(inode).0);
            }
            let (result_sender, receiver) = oneshot::channel();
            let predecessors = Predecessors {
                mount_ids: predecessor_ids.to_vec(),
                result_sender,
            };
            self.start_link(&link, Some(predecessors));
            links.insert(shard, link);
            let replacement = async {
                match receiver.await {
                    Ok(replaced) => Arc::new(replaced),
                    // The sessions have been closed.
                    Err(_) => std::future::pending().await,
                }
            };
            replacements.insert(shard, replacement.boxed().shared());
        }
        (handles, replacements)
    }
}
