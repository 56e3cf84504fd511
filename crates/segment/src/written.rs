//! The location of bytes that are durable and not yet committed.

use std::ops::Range;
use std::sync::Arc;

use shinglefs_protocol::SessionId;
use shinglefs_protocol::segment::{Extent, SegmentLease};

use crate::grants::StripeGuard;

/// Durable bytes. Their segments stay open until this is dropped, after the caller's commit.
#[derive(Default)]
pub struct WrittenPiece {
    /// Each extent's `file_offset` is relative to the start of the piece.
    fragments: Vec<(Extent, Holding)>,
}

/// An aggregator keeps the guard itself.
type Holding = (SegmentLease, Option<Arc<StripeGuard>>);

impl WrittenPiece {
    pub(crate) fn from_stripe(stripe: StripeGuard, length_bytes: usize) -> Self {
        let extent = Extent {
            file_offset: 0,
            length_bytes: length_bytes as u32,
            stripe: stripe.stripe.address,
            stripe_offset: 0,
        };
        Self {
            fragments: vec![(extent, (stripe.get_lease(), Some(Arc::new(stripe))))],
        }
    }

    pub(crate) fn from_location(location: impl Iterator<Item = (Extent, SegmentLease)>) -> Self {
        Self {
            fragments: location
                .map(|(extent, lease)| (extent, (lease, None)))
                .collect(),
        }
    }

    pub(crate) fn concatenate(mut self, next: Self) -> Self {
        let length_bytes = self
            .fragments
            .last()
            .map_or(0, |(extent, _)| extent.end_offset());
        for (extent, stripe) in next.fragments {
            self.fragments.push((
                Extent {
                    file_offset: length_bytes + extent.file_offset,
                    ..extent
                },
                stripe,
            ));
        }
        self
    }

    pub(crate) fn slice(&self, range: Range<u64>) -> Self {
        let clip = |(extent, stripe): &(Extent, Holding)| {
            let extent = extent.clip_to_range(range.clone())?;
            Some((
                Extent {
                    file_offset: extent.file_offset - range.start,
                    ..extent
                },
                stripe.clone(),
            ))
        };
        Self {
            fragments: self.fragments.iter().filter_map(clip).collect(),
        }
    }

    /// Returns the extents that map the piece at `file_offset`.
    pub fn to_extents(&self, file_offset: u64) -> Vec<Extent> {
        self.fragments
            .iter()
            .map(|(extent, _)| Extent {
                file_offset: file_offset + extent.file_offset,
                ..*extent
            })
            .collect()
    }

    pub fn list_leases(&self) -> impl Iterator<Item = SegmentLease> {
        self.fragments.iter().map(|(_, stripe)| stripe.0)
    }

    /// Whether all leases belong to `session`, so that only `session` can commit the piece.
    pub fn is_leased_to(&self, session: SessionId) -> bool {
        self.fragments
            .iter()
            .all(|(_, stripe)| stripe.0.session == Some(session))
    }
}
