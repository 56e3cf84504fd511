//! Lookups that travel with a mutation, so that the kernel's next ones need no request.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::file::LookUpResponse;
use crate::lease::{CacheKey, LeaseHolder, Leased};
use crate::session::Mutation;
use crate::{InodeId, Role, ShardId};

/// The shard ignores further locations of one request.
pub const MAX_LOOKUP_COUNT: usize = 64;
/// Added to the method of the inner mutation.
const METHOD_OFFSET: u16 = 10_000;

/// A directory, and a name in it.
pub type Location = (InodeId, Bytes);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupResults {
    /// One element for each location, which is `None` unless it is leased.
    pub entries: Leased<Vec<Option<LookUpResponse>>>,
    /// The shard has confirmed its leadership this long after the request's arrival, or later. The renewal
    /// counts from then, so that it outlasts a slow commit.
    pub delay: Duration,
}

/// After `mutation` has succeeded, the shard looks up `locations` and renews the leases of `holder`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WithLookups<M> {
    pub mutation: M,
    pub holder: LeaseHolder,
    pub locations: Vec<Location>,
}

impl<M: Mutation> Mutation for WithLookups<M> {
    const METHOD: u16 = M::METHOD + METHOD_OFFSET;
    const ROLE: Role = M::ROLE;
    /// It has no results if the shard cannot renew leases.
    type Response = (M::Response, Option<LookupResults>);

    fn shard(&self) -> ShardId {
        self.mutation.shard()
    }

    fn list_changed_keys(&self) -> Vec<CacheKey> {
        self.mutation.list_changed_keys()
    }
}
