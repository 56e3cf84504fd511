//! Answers [`LeaseEvent::CheckHandle`]: confirms the files that are open, and reports the closed ones.
//!
//! Invariant: each check is answered, and waits only for a close in progress, which needs no quota. A closed
//! file is confirmed after the report of its close, so the shard keeps it only if that could not cover it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::range_lease::{LeaseEvent, LeaseMessage};
use shinglefs_session::{HandleUse, LeaseDelivery};
use tokio::time::sleep;

use super::Shards;
use crate::Client;

const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) type HandleLister =
    Box<dyn Fn(Vec<InodeId>) -> BoxFuture<'static, Vec<InodeId>> + Send + Sync>;

impl Client {
    /// `list_open_inodes` returns those of its inodes that a program still has open. The owner of this client
    /// drops the handles of the others soon. Without it, each handle counts as open.
    pub fn set_handle_lister(
        &self,
        list_open_inodes: impl Fn(Vec<InodeId>) -> BoxFuture<'static, Vec<InodeId>>
        + Send
        + Sync
        + 'static,
    ) {
        (self.state.pipeline.context.handle_lister).get_or_init(|| Box::new(list_open_inodes));
    }
}

/// Removes the checks from `delivery`, and returns the task that answers them, if there are any.
pub(super) fn take_checks(
    shards: &Arc<Shards>,
    delivery: &mut LeaseDelivery,
) -> Option<impl Future<Output = ()> + use<>> {
    let mut checks = Vec::new();
    delivery.events.retain(|(inode, event)| {
        let LeaseEvent::CheckHandle { id } = *event else {
            return true;
        };
        checks.push((*inode, id));
        false
    });
    if checks.is_empty() {
        return None;
    }
    let (buffer, context) = (shards.get_buffer(delivery.shard), shards.context.clone());
    let (shard, epoch) = (delivery.shard, delivery.epoch);
    Some(async move {
        let sessions = &context.sessions;
        let channel = sessions.leases().get_channel(shard);
        loop {
            let mut open_inodes = Vec::from_iter(checks.iter().map(|(inode, _)| *inode));
            if let Some(list_open_inodes) = context.handle_lister.get() {
                open_inodes = list_open_inodes(open_inodes).await;
            }
            let open_inodes = BTreeSet::from_iter(open_inodes);
            let is_closing = |inode| {
                // A close that repeats refused stores may be waiting for this check.
                let has_refused_stores =
                    buffer.change_file(inode, |file| !file.refused_stores.is_empty());
                sessions.find_handle_use(inode) == Some(HandleUse::Other)
                    && !open_inodes.contains(&inode)
                    && has_refused_stores != Some(true)
            };
            let answers = Vec::from_iter(checks.extract_if(.., |(inode, _)| !is_closing(*inode)));
            sessions.report_closed_files().await;
            for (inode, id) in answers {
                channel.send_message(epoch, inode, LeaseMessage::ConfirmHandle { id });
            }
            if checks.is_empty() {
                return;
            }
            sleep(CLOSE_POLL_INTERVAL).await;
        }
    })
}
