//! Admits the mutations of sessions, and commits each at most once (I11).

use std::sync::Arc;

use serde::de::DeserializeOwned;
use shinglefs_protocol::maintenance::RelocateExtents;
use shinglefs_protocol::session::{Mutation, RequestId, SessionRequest, TermTime};
use shinglefs_protocol::{Error, FileError, Result, SessionId, codec};
use tokio::sync::Semaphore;

use super::admission::{Admission, Slot};
use super::context::LeaderContext;
use super::keyed_mutex::KeyedMutex;
use super::quotas::QuotaService;
use super::range_leases::{RangeLeases, find_barrier};
use crate::state::{Action, Applied, Change, ReadScope, Refusal, RequestResult};

/// Extent moves in flight. Other commands and all reads wait while they are applied.
const MAX_PENDING_MOVE_COUNT: usize = 1024;

pub struct MutationService {
    context: Arc<LeaderContext>,
    quotas: Arc<QuotaService>,
    range_leases: Arc<RangeLeases>,
    admission: Admission,
    /// Makes a duplicate of a mutation wait for the first.
    request_mutex: KeyedMutex<(SessionId, u64)>,
    move_permits: Semaphore,
}

impl MutationService {
    pub fn new(
        context: Arc<LeaderContext>,
        quotas: Arc<QuotaService>,
        range_leases: Arc<RangeLeases>,
    ) -> Self {
        Self {
            admission: Admission::default(),
            request_mutex: KeyedMutex::default(),
            move_permits: Semaphore::new(MAX_PENDING_MOVE_COUNT),
            context,
            quotas,
            range_leases,
        }
    }

    /// Waits for the turn of a mutation's user, and then checks `deadline`. The mutation holds the result.
    pub async fn admit_mutation(&self, deadline: Option<TermTime>) -> Result<Option<Slot<'_>>> {
        let slot = match shinglefs_rpc::get_requester() {
            Some(requester) => Some(self.admission.acquire_slot(requester).await),
            None => None,
        };
        self.context.check_deadline(deadline).await.map(|()| slot)
    }

    /// Returns the recorded result, or `None` if the change was blocked or outdated. Fails with
    /// `CrossesQuotaTrees` if that result needs [`Self::confirm_trees`] before it is recorded.
    pub async fn try_change(&self, id: RequestId, change: Change) -> Result<Option<RequestResult>> {
        Ok(
            match self.quotas.propose(Action::Mutate(id, change)).await? {
                Ok(Applied::Recorded(result)) => Some(result),
                Err(Refusal::UnscannedTree) => return Err(FileError::CrossesQuotaTrees.into()),
                _ => None,
            },
        )
    }

    /// Commits a change that is never outdated, after the intents that block it.
    pub async fn commit_change(
        self: Arc<Self>,
        id: RequestId,
        change: Change,
    ) -> Result<RequestResult> {
        let Some(scope) = change.find_blocking_scope() else {
            let result = self.try_change(id, change).await?;
            return Ok(result.expect("only a change with a scope is blocked"));
        };
        if let Change::SetAttributes { request, .. } = &change
            && request.modification_time.is_some()
        {
            // The intent of a completed rename has yet to set its directory's modification time.
            self.context
                .wait_for_intents(ReadScope::InodeAndEntries(request.inode))
                .await;
        }
        loop {
            self.context.wait_for_intents(scope).await;
            if let Some(result) = self.try_change(id, change.clone()).await? {
                return Ok(result);
            }
        }
    }

    pub async fn relocate_extents(
        self: Arc<Self>,
        id: RequestId,
        request: RelocateExtents,
    ) -> Result<RequestResult> {
        let move_count = request.moves.len().min(MAX_PENDING_MOVE_COUNT);
        let permits = self.move_permits.acquire_many(move_count as u32).await;
        let _permits = permits.expect("the semaphore is never closed");
        self.clone()
            .commit_change(id, Change::RelocateExtents(request))
            .await
    }

    /// Runs `execution`, the handler of mutation `id`. A duplicate waits for the request in progress
    /// and takes its result, so a client's resends add no log entries to an overloaded shard.
    pub async fn execute_mutation<T: DeserializeOwned>(
        &self,
        id: RequestId,
        execution: impl Future<Output = Result<RequestResult>>,
    ) -> Result<T> {
        let guard = self.request_mutex.lock((id.session, id.sequence)).await;
        let result = if guard.was_contended
            && let Ok(Some(result)) = self
                .context
                .group
                .read(|state| state.sessions.find_result(id))
        {
            result
        } else {
            execution.await?
        };
        if let Some((sequence, inode)) = result.handle {
            let handles = &mut self.context.soft_state.lock().handles;
            handles.add_handle(id.session, sequence, inode);
        }
        codec::decode(&result.response.map_err(|error| *error)?)
    }

    /// Records a permanent `error` as the result of `id`. A transient one is returned unrecorded.
    pub async fn record_failure(
        self: Arc<Self>,
        id: RequestId,
        error: Error,
    ) -> Result<RequestResult> {
        if error.is_transient() {
            return Err(error);
        }
        self.commit_change(id, Change::Fail(error)).await
    }

    /// Commits a change of one inode, after the recall of the leases that conflict with it.
    pub async fn change_file<M: Mutation>(
        self: Arc<Self>,
        request: SessionRequest<M>,
        wrap: fn(M) -> Change,
    ) -> Result<M::Response> {
        let (id, change) = (request.id, wrap(request.mutation));
        let _slot = self.admit_mutation(request.deadline).await?;
        let execution = async {
            let mut _guard = None;
            if let Some((inode, barrier)) = find_barrier(id.session, &change)
                && self
                    .context
                    .group
                    .read(|state| state.sessions.find_result(id))?
                    .is_none()
            {
                // The intent that creates the inode also logs its creator as a holder.
                self.context.wait_for_intents(ReadScope::Inode(inode)).await;
                _guard = Some(self.range_leases.recall_range(inode, barrier).await);
                self.context.check_deadline(request.deadline).await?;
            }
            self.clone().commit_change(id, change).await
        };
        self.execute_mutation(id, execution).await
    }
}
