//! The write state of an open zone: its fence and the blocks that wait for the device.
//!
//! Invariant: `durable_block_count <= dispatched_block_count <= accepted_block_count`, and the
//! queued pieces are exactly the blocks between the last two.

use std::collections::VecDeque;

use bytes::Bytes;
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, Error, LeaseEpoch, Result};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::demand::{Owner, get_uid};

/// What appends wait for. It is also signalled when the epoch or the accepted count changes.
#[derive(Default)]
pub(crate) struct Progress {
    pub durable_block_count: u32,
    /// Set once, when the zone stops taking appends.
    pub closing_error: Option<Error>,
}

/// Where an append lies relative to the accepted blocks.
pub(crate) enum Position {
    Next,
    Duplicate,
    Early,
}

struct Piece {
    data: Bytes,
    owner: Owner,
    queue_time: Instant,
}

pub(crate) struct OpenZone {
    pub location: ColumnLocation,
    pub epoch: LeaseEpoch,
    pub accepted_block_count: u32,
    pub dispatched_block_count: u32,
    pub progress: watch::Sender<Progress>,
    pieces: VecDeque<Piece>,
}

impl OpenZone {
    pub fn new(location: ColumnLocation, epoch: LeaseEpoch) -> Self {
        Self {
            location,
            epoch,
            accepted_block_count: 0,
            dispatched_block_count: 0,
            progress: watch::Sender::default(),
            pieces: VecDeque::new(),
        }
    }

    pub fn count_queued_pieces(&self) -> usize {
        self.pieces.len()
    }

    /// Returns since when the oldest piece of `owner` is queued.
    pub fn find_queue_time(&self, owner: Owner) -> Option<Instant> {
        let mut pieces = self.pieces.iter();
        Some(
            pieces
                .find(|piece| get_uid(piece.owner) == get_uid(owner))?
                .queue_time,
        )
    }

    pub fn locate_append(
        &self,
        epoch: LeaseEpoch,
        first_block: u32,
        block_count: u32,
    ) -> Result<Position> {
        let accepted_count = self.accepted_block_count;
        let reason = if epoch != self.epoch {
            format!("the zone is under {}", self.epoch)
        } else if first_block == accepted_count {
            return Ok(Position::Next);
        } else if first_block > accepted_count {
            return Ok(Position::Early);
        } else if first_block + block_count <= accepted_count {
            return Ok(Position::Duplicate);
        } else {
            format!("first_block={first_block} overlaps the {accepted_count} accepted blocks")
        };
        Err(create_refusal(self.location, epoch, reason))
    }

    /// Queues `payload` in pieces of at most `max_piece_bytes`.
    pub fn accept_payload(&mut self, mut payload: Bytes, owner: Owner, max_piece_bytes: usize) {
        self.accepted_block_count += (payload.len() / BLOCK_SIZE_BYTES) as u32;
        while !payload.is_empty() {
            self.pieces.push_back(Piece {
                data: payload.split_to(payload.len().min(max_piece_bytes)),
                owner,
                queue_time: Instant::now(),
            });
        }
        self.progress.send_modify(|_| {});
    }

    /// Takes the next pieces, at most `max_bytes` in total, for one device write. Also returns whether
    /// one of them has another owner than `owner`.
    pub fn dispatch_pieces(&mut self, owner: Owner, mut max_bytes: usize) -> (Vec<Bytes>, bool) {
        let (mut pieces, mut has_other_owner) = (Vec::new(), false);
        while let Some(piece) = self
            .pieces
            .pop_front_if(|piece| piece.data.len() <= max_bytes)
        {
            max_bytes -= piece.data.len();
            self.dispatched_block_count += (piece.data.len() / BLOCK_SIZE_BYTES) as u32;
            has_other_owner |= get_uid(piece.owner) != get_uid(owner);
            pieces.push(piece.data);
        }
        (pieces, has_other_owner)
    }

    /// Returns the number of accepted blocks.
    pub fn raise_epoch(&mut self, epoch: LeaseEpoch) -> Result<u32> {
        if epoch < self.epoch {
            let reason = format!("the zone is under {}", self.epoch);
            return Err(create_refusal(self.location, epoch, reason));
        }
        self.epoch = epoch;
        self.progress.send_modify(|_| {});
        Ok(self.accepted_block_count)
    }

    /// Fails every append that is not durable yet.
    pub fn close(self, error: Error) {
        self.progress
            .send_modify(|progress| progress.closing_error = Some(error));
    }
}

pub(crate) fn create_refusal(
    location: ColumnLocation,
    epoch: LeaseEpoch,
    reason: impl Into<String>,
) -> Error {
    Error::AppendRefused {
        drive: location.drive,
        zone: location.zone,
        epoch,
        reason: reason.into(),
    }
}

pub(crate) async fn wait_until_durable(
    mut progress: watch::Receiver<Progress>,
    block_count: u32,
) -> Result<()> {
    let is_durable = |progress: &Progress| progress.durable_block_count >= block_count;
    let progress = progress
        .wait_for(|progress| is_durable(progress) || progress.closing_error.is_some())
        .await
        .expect("an open zone is closed before it is dropped");
    match &progress.closing_error {
        Some(error) if !is_durable(&progress) => Err(error.clone()),
        _ => Ok(()),
    }
}
