//! Sends mutations whose replies renew the leases of their shard, and lease further names.

use std::task::Poll;

use shinglefs_protocol::lookups::{Location, LookupResults, WithLookups};
use shinglefs_protocol::session::Mutation;
use shinglefs_protocol::{Result, SessionId, ShardId};

use super::{Leases, MutationGuard};
use crate::lease_cache::LeaseRequest;
use crate::{Sessions, allow_mutation};

/// The lookups of a mutation that is in progress.
struct PendingLookups<'a> {
    leases: &'a Leases,
    shard: ShardId,
    request: LeaseRequest,
    locations: Vec<Location>,
    /// It lasts until the results are cached, because a change that has ended would discard them.
    guard: MutationGuard,
}

impl<'a> PendingLookups<'a> {
    fn new<M: Mutation>(
        leases: &'a Leases,
        mutation: M,
        locations: Vec<Location>,
    ) -> (Self, WithLookups<M>) {
        let (shard, guard) = (
            mutation.shard(),
            leases.begin_mutation(mutation.list_changed_keys()),
        );
        let request = leases.holder.cache.lock().begin_request(shard);
        let lookups = Self {
            leases,
            shard,
            request,
            locations: locations.clone(),
            guard,
        };
        let mutation = WithLookups {
            mutation,
            holder: leases.holder.acknowledge_recalls(shard),
            locations,
        };
        (lookups, mutation)
    }

    /// Returns the response of the mutation.
    fn cache_results<T>(self, (response, results): (T, Option<LookupResults>)) -> T {
        let Some(LookupResults { entries, delay }) = results else {
            return response;
        };
        let mut cache = self.leases.holder.cache.lock();
        let request = cache.postpone_request(self.request, delay);
        if let Some(lease) = cache.apply_renewal(request, &entries) {
            for (location, result) in self.locations.into_iter().zip(entries.value) {
                if let Some(found) = result {
                    cache.insert_entry(lease, location, &found, &self.guard.keys);
                }
            }
        }
        drop(cache);
        (self.leases.get_channel(self.shard).poll_requested).notify_one();
        response
    }
}

impl Sessions {
    /// Does what [`Self::mutate`] does, and then leases those of `locations` that are on the same shard.
    pub async fn mutate_with_lookups<M: Mutation>(
        &self,
        mutation: M,
        locations: Vec<Location>,
    ) -> Result<M::Response> {
        let (lookups, mutation) = PendingLookups::new(self.leases(), mutation, locations);
        let reply = self.send_in_any_session(mutation, allow_mutation).await?;
        Ok(lookups.cache_results(reply))
    }

    /// Does the same for [`Self::try_mutate_in`]. Without `locations`, it renews no lease.
    pub async fn try_mutate_with_lookups<M: Mutation>(
        &self,
        session: SessionId,
        mutation: M,
        locations: Vec<Location>,
        poll_condition: impl Fn() -> Poll<Result<()>>,
    ) -> Option<Result<M::Response>> {
        if locations.is_empty() {
            return self.try_mutate_in(session, mutation, poll_condition).await;
        }
        let link = self.get_link(mutation.shard());
        let (lookups, mutation) = PendingLookups::new(self.leases(), mutation, locations);
        let session = link.find_session(session)?;
        let result = self.send_mutation(&link, &session, mutation, poll_condition);
        Some((result.await.ok()?).map(|reply| lookups.cache_results(reply)))
    }
}
