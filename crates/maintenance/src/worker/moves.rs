//! Commits a copy, by moving every extent that refers to a copied byte.

use std::collections::BTreeSet;

use shinglefs_protocol::maintenance::{ExtentMove, ListLiveExtents, RelocateExtents};
use shinglefs_protocol::segment::{Extent, SegmentLease};
use shinglefs_protocol::version::PROTOCOL_VERSION_10;
use shinglefs_protocol::{Error, InodeId, Result, SegmentId, ShardId};
use shinglefs_segment::WrittenPiece;

use super::{STEP_TIMEOUT, Worker};
use crate::policy::layout::Fragment;
use crate::policy::relocations::AddressMap;
use crate::query::{query_shard, run_with_timeout};

/// A shard serves nothing while it applies a commit. This many moves take about 2 ms.
const MAX_COMMIT_MOVE_COUNT: usize = 512;

/// The copy of each stored range.
pub(super) type Destinations = AddressMap<(Extent, SegmentLease)>;

impl Destinations {
    pub(super) fn from_pieces(written: &[(Fragment, WrittenPiece)]) -> Self {
        let mut destinations = Self::default();
        for (Fragment { extent, .. }, piece) in written {
            let copies = piece.to_extents(extent.file_offset).into_iter();
            for (copy, lease) in copies.zip(piece.list_leases()) {
                let source = extent.clip_to_range(copy.file_offset..copy.end_offset());
                let source = source.expect("a piece is as long as its source");
                destinations.insert_extent(source, (copy, lease));
            }
        }
        destinations
    }
}

impl Worker {
    /// Returns the number of remapped bytes. See [`RelocateExtents::skips_shared_bytes`].
    pub(super) async fn commit_moves(
        &self,
        shard: ShardId,
        references: &[(InodeId, Extent)],
        destinations: &Destinations,
        skips_shared_bytes: bool,
    ) -> Result<u64> {
        let is_supported = self.cluster.get_map().active_protocol_version >= PROTOCOL_VERSION_10;
        let skips_shared_bytes = (skips_shared_bytes && is_supported).then_some(true);
        let mut moves = Vec::new();
        for &(inode, extent) in references {
            for (source, skipped_bytes, &(copy, lease)) in destinations.list_overlaps(extent) {
                let destination = Extent {
                    stripe: copy.stripe,
                    stripe_offset: copy.stripe_offset + skipped_bytes,
                    ..source
                };
                moves.push((
                    ExtentMove {
                        inode,
                        source,
                        destination,
                    },
                    lease,
                ));
            }
        }
        // The extents of a shared byte are then adjacent, so a failure between two commits separates few.
        moves.sort_by_key(|(ExtentMove { destination, .. }, _)| {
            (destination.stripe, destination.stripe_offset)
        });
        let mut remapped_bytes = 0;
        for batch in moves.chunks(MAX_COMMIT_MOVE_COUNT) {
            let (moves, leases): (_, BTreeSet<_>) = batch.iter().cloned().unzip();
            let leases = leases.into_iter().collect();
            let relocation = self.sessions.mutate(RelocateExtents {
                shard,
                leases,
                moves,
                skips_shared_bytes,
            });
            remapped_bytes += run_with_timeout(STEP_TIMEOUT, "a relocation", relocation).await?;
        }
        Ok(remapped_bytes)
    }

    /// Moves the extents that the listing before the copy has lacked, such as those of later clones.
    pub(super) async fn move_remaining_extents(
        &self,
        segment: SegmentId,
        destinations: &Destinations,
    ) -> Result<()> {
        let (mut after, mut has_moved) = (None, false);
        loop {
            let page = match query_shard(&self.cluster, ListLiveExtents { segment, after }).await {
                Err(Error::UnknownSegment { .. }) => return Ok(()),
                result => result?,
            };
            // An extent that has not moved yet can be cloned into a file before `after`.
            if page.is_empty() && !std::mem::take(&mut has_moved) {
                return Ok(());
            }
            let references = Vec::from_iter(page.iter().map(|live| (live.inode, live.extent)));
            has_moved |= self
                .commit_moves(segment.shard(), &references, destinations, false)
                .await?
                > 0;
            after = (references.last()).map(|(inode, extent)| (*inode, extent.file_offset));
        }
    }
}
