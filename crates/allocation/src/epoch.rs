//! The epochs that fence a segment's earlier writers.

use shinglefs_protocol::LeaseEpoch;

/// An epoch is the issuing leader's term, then this many bits that count fences.
const EPOCH_TERM_SHIFT: u32 = 10;

/// Returns an epoch above `previous` that only the leader of `term` can issue, if one is left.
pub fn get_next_epoch(previous: LeaseEpoch, term: u64) -> Option<LeaseEpoch> {
    let epoch = (u64::from(previous.0) + 1).max(term << EPOCH_TERM_SHIFT);
    let epoch = u32::try_from(epoch)
        .ok()
        .filter(|_| epoch >> EPOCH_TERM_SHIFT == term);
    epoch.map(LeaseEpoch)
}
