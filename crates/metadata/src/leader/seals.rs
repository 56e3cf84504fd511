//! Seals and unseals inodes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_protocol::maintenance::RepairNamespace;
use shinglefs_protocol::seal::{ChangeSeals, MAX_SEAL_COUNT};
use shinglefs_protocol::session::RequestId;
use shinglefs_protocol::{FileError, InodeId, Result};
use tokio::time::{sleep, timeout};

use super::context::LeaderContext;
use super::mutations::MutationService;
use super::range_leases::RangeLeases;
use crate::state::{Action, Change, ReadScope, RequestResult};

const SESSION_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct SealService {
    context: Arc<LeaderContext>,
    mutations: Arc<MutationService>,
    range_leases: Arc<RangeLeases>,
}

impl SealService {
    pub fn new(
        context: Arc<LeaderContext>,
        mutations: Arc<MutationService>,
        range_leases: Arc<RangeLeases>,
    ) -> Self {
        Self {
            context,
            mutations,
            range_leases,
        }
    }

    pub async fn change_seals(
        self: Arc<Self>,
        id: RequestId,
        request: ChangeSeals,
    ) -> Result<RequestResult> {
        if request.inodes.len() > MAX_SEAL_COUNT {
            return self
                .mutations
                .clone()
                .record_failure(id, FileError::InvalidArgument.into())
                .await;
        }
        let inodes = Vec::from_iter(request.inodes.iter().map(|(inode, _)| *inode));
        loop {
            for &inode in &inodes {
                self.context
                    .wait_for_intents(ReadScope::InodeAndEntries(inode))
                    .await;
            }
            let change = self
                .mutations
                .try_change(id, Change::ChangeSeals(request.clone()));
            let result = match request.is_sealed {
                true => {
                    // Each later lease then arrives with attributes that show the seal.
                    let recalls = inodes
                        .iter()
                        .map(|inode| self.range_leases.recall_file(*inode));
                    let _barriers = join_all(recalls).await;
                    change.await?
                }
                false => self.commit_unseal(&inodes, change).await?,
            };
            if let Some(result) = result {
                return Ok(result);
            }
        }
    }

    /// A repair may change sealed inodes.
    pub async fn repair_namespace(self: Arc<Self>, request: RepairNamespace) -> Result<()> {
        let change = (self.context).commit_action(Action::RepairNamespace(request.repairs));
        self.change_sealed_inodes(&[], change).await
    }

    async fn commit_unseal<T>(&self, inodes: &[InodeId], change: impl Future<Output = T>) -> T {
        // The holders under earlier leaders are unknown.
        while !self.context.soft_state.lock().handles.are_all_asserted() {
            sleep(SESSION_POLL_INTERVAL).await;
        }
        self.change_sealed_inodes(inodes, change).await
    }

    /// Runs `change`, which waits for each holder of the sealed inodes' lease until it answers or has no session.
    async fn change_sealed_inodes<T>(
        &self,
        inodes: &[InodeId],
        change: impl Future<Output = T>,
    ) -> T {
        let mut change = std::pin::pin!(change);
        loop {
            // A mount opens a sealed file without a request, and reports the handle with a keep-alive.
            for &inode in inodes {
                self.context
                    .soft_state
                    .lock()
                    .handles
                    .expect_first_open(inode);
            }
            if let Ok(result) = timeout(SESSION_POLL_INTERVAL, &mut change).await {
                return result;
            }
            let mount_ids = self.context.group.read(|state| {
                let sessions = state.sessions.list_sessions().into_iter();
                BTreeSet::from_iter(
                    sessions.filter_map(|session| state.sessions.get_mount_id(session).ok()),
                )
            });
            self.context
                .leases
                .end_seal_leases(|mount_id| mount_ids.contains(&mount_id));
        }
    }
}
