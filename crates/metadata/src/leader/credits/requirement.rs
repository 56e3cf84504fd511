//! Computes what a write or a reservation adds to the quotas, the drives and the shard's memory.

use std::collections::BTreeMap;
use std::time::Duration;

use shinglefs_protocol::credit::AcquireCredit;
use shinglefs_protocol::file::MAX_FILE_SIZE_BYTES;
use shinglefs_protocol::quota::Amount;
use shinglefs_protocol::{FileError, InodeId, Result, SessionId};
use tokio::time::Instant;

use super::table::{ExtentGrowth, Requirement};
use crate::state::ShardState;

/// A shorter write that splits a reserved range may not use the memory that is kept for such ranges.
const MIN_DENSE_BYTES: u64 = 64 << 10;
/// Exceeds the time for which a mount buffers an append.
const APPEND_CLAIM_TIMEOUT: Duration = Duration::from_secs(4);

/// The uncommitted appends that rely on a file's reservation, with the time of their latest grant.
#[derive(Default)]
pub struct AppendClaims(BTreeMap<(InodeId, SessionId), (u64, Instant)>);

impl AppendClaims {
    /// Returns the bytes that other sessions may append before `request`.
    pub fn count_preceding_bytes(&self, request: &AcquireCredit) -> u64 {
        let claims = self.0.range((request.inode, SessionId::default())..);
        (claims.take_while(|((inode, _), _)| *inode == request.inode))
            .filter(|((_, session), _)| request.offset.is_none() && *session != request.session)
            .map(|(_, (claimed_bytes, _))| claimed_bytes)
            .sum()
    }

    /// The length of an append includes the mount's buffered ones, but only in its second request.
    pub fn record_grant(&mut self, request: &AcquireCredit, charged_bytes: u64, now: Instant) {
        if request.offset.is_none() && charged_bytes < request.length_bytes {
            let key = (request.inode, request.session);
            let claimed_bytes = self.0.get(&key).map_or(0, |claim| claim.0);
            (self.0).insert(key, (claimed_bytes.max(request.length_bytes), now));
        }
    }

    pub fn remove_expired(&mut self, now: Instant) {
        (self.0).retain(|_, (_, time)| now < *time + APPEND_CLAIM_TIMEOUT);
    }
}

/// An append starts `preceding_bytes` after the committed end of the file.
pub fn compute_requirement(
    state: &ShardState,
    request: &AcquireCredit,
    preceding_bytes: u64,
) -> Result<Requirement> {
    let (inode, length_bytes) = (request.inode, request.length_bytes);
    let account = state.inodes.get_account(inode)?;
    let start = match request.offset {
        Some(offset) => offset,
        None => state.inodes.get_attributes(inode)?.size_bytes,
    };
    if length_bytes > MAX_FILE_SIZE_BYTES || start > MAX_FILE_SIZE_BYTES {
        return Err(FileError::FileTooLarge.into());
    }
    let range = start + preceding_bytes..start + preceding_bytes + length_bytes;
    let hole_bytes = state.extents.count_hole_bytes(inode, range.clone());
    let count_reserved_bytes = |range| state.extents.count_reserved_bytes(inode, range);
    let is_split =
        || (request.offset).is_some_and(|end| end > 0 && count_reserved_bytes(end - 1..end) > 0);
    Ok(Requirement {
        account,
        quota: Amount::for_bytes(hole_bytes),
        space_bytes: match request.is_reservation {
            true => hole_bytes + state.count_shared_bytes(inode, range),
            false => length_bytes - count_reserved_bytes(range),
        },
        is_reservation: request.is_reservation,
        is_overwrite_uncharged: false,
        growth: match length_bytes {
            0 => ExtentGrowth::None,
            1..MIN_DENSE_BYTES if is_split() => ExtentGrowth::Scattered,
            _ => ExtentGrowth::Dense,
        },
        wait_duration: request.wait_duration,
    })
}
