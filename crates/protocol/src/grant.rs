//! The requests with which writers get stripes of a shard's open segments.
//!
//! Grants and reservations are soft state of the shard's leader, so no request here is a log entry.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::segment::{SegmentLayout, Stream, StripeAddress};
use crate::{DriveId, Error, LeaseEpoch, SessionId, ShardId, define_queries};

/// Names a grant or a reservation. The writer draws it at random, and a repeated request gets the
/// same answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GrantId(pub u64);

/// The reason of an `Error::NoWritableSegment` if the request waits for drives, and not for space.
pub const BUSY_DRIVES_REASON: &str = "the drives of all open segments are busy";

/// Waits for a stripe of up to `length_bytes`. The writer must append it at once, because the later
/// stripes of its segment wait for its blocks, and must then report a [`GrantEvent`].
///
/// Fails with `Error::NoWritableSegment` when the caller should ask again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GrantStripe {
    pub shard: ShardId,
    pub stream: Stream,
    pub session: SessionId,
    pub id: GrantId,
    pub length_bytes: u64,
    pub burst: BurstSize,
    /// How long earlier requests for this stripe have waited.
    pub wait_duration: Duration,
    /// Set for a hedge.
    pub lag: Option<Lag>,
    /// The reservation that the stripe is taken from.
    pub reservation: Option<GrantId>,
    /// Saves a [`ReportGrants`].
    pub events: Vec<(GrantId, GrantEvent)>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct BurstSize {
    /// What the mount has sent to the stream for this user, on any shard, since its last pause.
    pub sent_bytes: u64,
    /// Its stripes that wait for this shard at the same time, this one included.
    pub unsent_bytes: u64,
}

/// What delays the first copy of a stripe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Lag {
    /// These drives are slow, or their nodes are silent.
    Faulty(Vec<DriveId>),
    /// These drives may only be busy. Empty if there are more than two.
    Unexplained(Vec<DriveId>),
    /// Blocks before this address, which is that of the first copy, have not reached a drive.
    Gap(StripeAddress),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GrantedStripe {
    pub layout: SegmentLayout,
    pub epoch: LeaseEpoch,
    pub address: StripeAddress,
    /// Whether the request has waited for the cleaner.
    pub has_waited_for_space: bool,
    /// Whether the requester's further writes need [`AdmitStripe`]. Since protocol version 10.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub needs_admission: Option<bool>,
}

impl GrantedStripe {
    pub fn capacity_bytes(&self) -> usize {
        self.address.cell_payload_bytes() as usize * usize::from(self.layout.data_column_count())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GrantEvent {
    /// All columns have flushed the stripe.
    Durable,
    /// The stripe is durable, and is committed or no longer needed. Also ends a reservation.
    Released,
    /// The stripe is incomplete. Names the drive that failed, if one did.
    Failed(Option<(DriveId, Error)>),
    /// The leader must refuse further requests with this id. It accompanies the last event of a
    /// request that may have a copy in transit, which would get space that nobody releases.
    Retired,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportGrants {
    pub shard: ShardId,
    pub stream: Stream,
    pub events: Vec<(GrantId, GrantEvent)>,
}

/// Opens segments of `stream` until they hold `length_bytes` beyond all earlier reservations.
/// Returns the data column count of the segment that takes the next stripe.
///
/// Fails with `Error::NoWritableSegment`, and reserves nothing, if only a part is available.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReserveSpace {
    pub shard: ShardId,
    pub stream: Stream,
    pub session: SessionId,
    pub id: GrantId,
    pub length_bytes: u64,
    /// The fewest columns at which the copy has a yield. No narrower segment is opened for it, unless
    /// that is the full width.
    pub min_column_count: usize,
    /// How long earlier requests for this space have failed.
    pub wait_duration: Duration,
    /// The drives on which the copy frees a zone.
    pub victim_drives: Vec<DriveId>,
}

/// Waits until the mount may accept one more stripe of its requester's bytes. Returns whether the stripe
/// after that needs this request too. Since protocol version 10.
///
/// Fails with `Error::NoWritableSegment` if it must be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdmitStripe {
    pub shard: ShardId,
    pub stream: Stream,
    pub session: SessionId,
    /// See [`BurstSize::sent_bytes`].
    pub sent_bytes: u64,
    /// How long earlier requests for this stripe have waited.
    pub wait_duration: Duration,
}

define_queries! {
    500: GrantStripe => GrantedStripe, Client, |request| request.shard;
    501: ReportGrants => (), Client, |request| request.shard;
    510: ReserveSpace => u8, Node, |request| request.shard;
    511: AdmitStripe => bool, Client, |request| request.shard;
}
