//! Orders explicit modification times, as of `utimensat`, among the buffered writes of other mounts.
//!
//! The leader knows only an upper bound of a write's time. So it delays an explicit time by more than the
//! error of that bound, after which each write that preceded the call also appears to precede it.

use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::Result;
use shinglefs_protocol::file::{Attributes, FindSupersedingTime};

use super::ShardLeader;
use crate::state::{Action, Change, ReadScope};

/// Exceeds the transit time of a commit, plus the drift allowance of 10 ms for a write of 5 s ago.
const EXPLICIT_TIME_DELAY: Duration = Duration::from_millis(50);

impl ShardLeader {
    /// Waits if `action` sets the modification time of a file that another session has open.
    pub(super) async fn delay_explicit_times(&self, action: &Action) {
        let Action::Mutate(id, change) = action else {
            return;
        };
        let is_shared = |inode| {
            self.soft_state
                .lock()
                .handles
                .has_other_holder(inode, id.session)
        };
        let is_delayed = match change {
            // The value of the current time, as of a truncation or `touch`, shows the order. It would replace
            // that of a later write during the delay.
            Change::SetAttributes { request, .. } => {
                request.modification_time.is_some()
                    && !request.is_time_current
                    && request.size_bytes.is_none()
                    && is_shared(request.inode)
            }
            Change::CommitWrites(request) => (request.updates.iter())
                .any(|update| !update.is_time_implicit && is_shared(update.inode)),
            _ => false,
        };
        if is_delayed {
            Box::pin(tokio::time::sleep(EXPLICIT_TIME_DELAY)).await;
        }
    }

    pub(crate) async fn find_superseding_time(
        self: Arc<Self>,
        FindSupersedingTime {
            inode,
            write_age,
            send_times,
        }: FindSupersedingTime,
    ) -> Result<Option<Attributes>> {
        let arrival_time = self.get_term_time();
        self.read_scope(ReadScope::Inode(inode), |state| {
            let attributes = state.get_attributes(inode)?;
            Ok(
                (state.is_time_superseded(inode, write_age, &send_times, arrival_time))
                    .then_some(attributes),
            )
        })
        .await
    }
}
