//! The requests whose replies carry leases. Nothing that an intent is changing is leased.

use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::file::{
    Attributes, DirectoryPage, FileKind, GetAttributes, ListDirectory, LookUp, LookUpResponse,
    ReadDirectory,
};
use shinglefs_protocol::lease::{
    CacheKey, LeaseHolder, Leased, POLL_HOLD_TIME, Recalls, WaitForRecalls,
};
use shinglefs_protocol::lookups::{Location, LookupResults, MAX_LOOKUP_COUNT};
use shinglefs_protocol::range_lease::{EventBatch, LONG_POLL_HOLD_TIME};
use shinglefs_protocol::seal::SealEpoch;
use shinglefs_protocol::{InodeId, Result};
use tokio::time::{Instant, sleep, timeout};

use super::context::{LeaderContext, SoftState};
use super::leases::Grant;
use super::range_leases::RangeLeases;
use crate::state::{ReadScope, ShardState, is_directory};

/// The largest file that a lookup also opens.
const MAX_OPENED_FILE_BYTES: u64 = 1 << 20;

/// A mutation that takes longer confirms the leadership again for its renewal, and waits this long for that.
const MAX_RENEWAL_DELAY: Duration = Duration::from_millis(10);

fn create_inode_grant(attributes: Attributes) -> Grant {
    Grant {
        key: CacheKey::for_inode(attributes.inode),
        is_directory: attributes.kind == FileKind::Directory,
    }
}

/// Returns the response to a lookup, without a page, and its leases.
fn resolve_name(
    state: &ShardState,
    parent: InodeId,
    name: &[u8],
) -> Result<(LookUpResponse, Vec<Grant>)> {
    let target = state.find_entry(parent, name)?;
    // The caller asks again, and waits, for an inode that an intent is changing.
    let attributes = target
        .filter(|target| {
            !state
                .intents
                .is_blocked(ReadScope::InodeAndEntries(target.inode), u64::MAX)
        })
        .and_then(|target| state.inodes.get_attributes(target.inode).ok());
    let mut grants = Vec::new();
    if !state
        .intents
        .is_blocked(ReadScope::Entry(parent, name), u64::MAX)
    {
        grants.push(Grant {
            key: CacheKey::for_entry(parent, name),
            is_directory: is_directory(target),
        });
        grants.extend(
            attributes
                .filter(Attributes::is_leased_with_entry)
                .map(create_inode_grant),
        );
    }
    Ok((
        LookUpResponse {
            target,
            attributes,
            page: None,
        },
        grants,
    ))
}

pub struct LeasedReadService {
    context: Arc<LeaderContext>,
    range_leases: Arc<RangeLeases>,
}

impl LeasedReadService {
    pub fn new(context: Arc<LeaderContext>, range_leases: Arc<RangeLeases>) -> Self {
        Self {
            context,
            range_leases,
        }
    }

    /// If `is_sealed` accepts the value, one lease for all sealed inodes replaces the grants of `read`.
    fn read_and_grant<T>(
        &self,
        holder: LeaseHolder,
        is_sealed: impl FnOnce(&ShardState, &T) -> bool,
        read: impl FnOnce(&mut SoftState, &ShardState) -> Result<(T, Vec<Grant>)>,
    ) -> Result<Leased<T>> {
        let mut seal_epoch = None;
        let read = |soft: &mut SoftState, state: &ShardState| {
            let (value, grants) = read(soft, state)?;
            if !is_sealed(state, &value) {
                return Ok((value, grants));
            }
            let (term, change_count) = (self.context.term, state.inodes.seals.seal_change_count());
            seal_epoch = Some(SealEpoch { term, change_count });
            let (key, is_directory) = (CacheKey::SEALS, true);
            Ok((value, vec![Grant { key, is_directory }]))
        };
        let reply =
            (self.context.leases).read_and_grant(holder, || self.context.read_settled(read))?;
        Ok(Leased {
            seal_epoch,
            ..reply
        })
    }

    pub async fn look_up(self: Arc<Self>, request: LookUp) -> Result<Leased<LookUpResponse>> {
        let (parent, name) = (request.parent, &request.name);
        self.context
            .synchronize_scope(ReadScope::Entry(parent, name))
            .await?;
        let is_sealed = |state: &ShardState, response: &LookUpResponse| {
            state.inodes.seals.is_sealed(parent)
                && response.attributes.is_none_or(|target| target.is_sealed())
        };
        self.read_and_grant(request.holder, is_sealed, |soft, state| {
            let (mut response, grants) = resolve_name(state, parent, name)?;
            if let Some(((session, sequence), file)) = request.handle.zip(response.attributes)
                && file.kind == FileKind::Regular
                && file.size_bytes <= MAX_OPENED_FILE_BYTES
                && (file.is_leased_with_entry() || file.is_sealed())
                && !soft.handles.is_deleting(file.inode)
                && state.sessions.get_mount_id(session).is_ok()
            {
                soft.handles.add_handle(session, sequence, file.inode);
                response.page = state.read_extent_page(file.inode, 0).ok();
            }
            Ok((response, grants))
        })
    }

    pub async fn get_attributes(
        self: Arc<Self>,
        GetAttributes { holder, inode }: GetAttributes,
    ) -> Result<Leased<Attributes>> {
        self.context
            .synchronize_scope(ReadScope::InodeAndEntries(inode))
            .await?;
        let is_sealed = |_: &ShardState, attributes: &Attributes| attributes.is_sealed();
        self.read_and_grant(holder, is_sealed, |_, state| {
            let attributes = state.inodes.get_attributes(inode)?;
            let is_leased = attributes.kind == FileKind::Directory
                && attributes.link_count > 0
                && !state.intents.is_blocked(ReadScope::Inode(inode), u64::MAX);
            Ok((
                attributes,
                Vec::from_iter(is_leased.then(|| create_inode_grant(attributes))),
            ))
        })
    }

    pub async fn list_directory(
        self: Arc<Self>,
        ListDirectory { holder, directory }: ListDirectory,
    ) -> Result<Leased<DirectoryPage>> {
        let scope = ReadScope::InodeAndEntries(directory);
        self.context.synchronize_scope(scope).await?;
        let is_sealed =
            |state: &ShardState, _: &DirectoryPage| state.inodes.seals.is_sealed(directory);
        self.read_and_grant(holder, is_sealed, |_, state| {
            let page = state.read_directory(&ReadDirectory {
                directory,
                after_cookie: 0,
            })?;
            let is_leased = page.is_last
                && !state.orphans().contains(&directory)
                && !state.intents.is_blocked(scope, u64::MAX);
            let grant = Grant {
                key: CacheKey::for_listing(directory),
                is_directory: false,
            };
            Ok((page, Vec::from_iter(is_leased.then_some(grant))))
        })
    }

    /// Call it after the mutation of a request from `arrival_time` has committed, which shows that no later
    /// term had begun at that time.
    pub async fn look_up_after_mutation(
        &self,
        holder: LeaseHolder,
        locations: &[Location],
        arrival_time: Instant,
    ) -> Option<LookupResults> {
        let mut delay = arrival_time.elapsed();
        let confirm_leadership = || {
            timeout(
                MAX_RENEWAL_DELAY,
                Box::pin(self.context.confirm_leadership()),
            )
        };
        if delay < MAX_RENEWAL_DELAY || confirm_leadership().await != Ok(Ok(())) {
            delay = Duration::ZERO;
        }
        let resolve_names = |_: &mut SoftState, state: &ShardState| {
            let locations = locations.iter().take(MAX_LOOKUP_COUNT);
            Ok(Vec::from_iter(locations.map(|(parent, name)| {
                resolve_name(state, *parent, name).ok()
            })))
        };
        let entries = (self.context.leases)
            .read_and_grant_each(holder, || self.context.read_settled(resolve_names))
            .ok()?;
        Some(LookupResults { entries, delay })
    }

    pub async fn wait_for_recalls(
        self: Arc<Self>,
        request: WaitForRecalls,
    ) -> Result<(Recalls, Option<EventBatch>)> {
        let (holder, cursor) = (request.holder, request.event_cursor);
        let wait_for_events = async {
            match cursor {
                // An elapsed timeout is the idle case, not a failure.
                Some(cursor) => {
                    _ = timeout(
                        LONG_POLL_HOLD_TIME,
                        self.range_leases.wait_for_events(cursor),
                    )
                    .await
                }
                None => sleep(POLL_HOLD_TIME).await,
            }
        };
        let recalls = self
            .context
            .leases
            .wait_for_recalls(holder, wait_for_events)
            .await?;
        // The mount treats missing events as a failed poll.
        Ok((
            recalls,
            cursor.and_then(|cursor| self.range_leases.list_events(cursor).ok()),
        ))
    }
}
