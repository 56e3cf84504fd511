//! Space that the cleaner's tasks have been promised, so that a copy that starts can finish (I13).

use shinglefs_protocol::grant::{GrantId, GrantStripe, ReserveSpace};
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, Error};

use crate::{Reply, ShardTables};

struct Reservation {
    /// Its `length_bytes` falls with each grant.
    request: ReserveSpace,
    /// `None` once the reservation is confirmed.
    reply: Option<Reply<u8>>,
    /// The answer, once the reservation is confirmed.
    data_column_count: Option<u8>,
}

/// In arrival order.
#[derive(Default)]
pub(crate) struct Reservations(Vec<Reservation>);

impl Reservations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn sum_bytes(&self) -> u64 {
        self.0.iter().map(|entry| entry.request.length_bytes).sum()
    }

    pub fn add_request(&mut self, request: ReserveSpace, reply: Reply<u8>) {
        let original = self.0.iter().find(|entry| entry.request.id == request.id);
        if let Some(data_column_count) = original.and_then(|entry| entry.data_column_count) {
            let _ = reply.send(Ok(data_column_count));
            return;
        }
        self.remove_reservation(request.id);
        self.0.push(Reservation {
            request,
            reply: Some(reply),
            data_column_count: None,
        });
    }

    pub fn remove_reservation(&mut self, id: GrantId) {
        self.0.retain(|entry| entry.request.id != id);
    }

    pub fn expire_sessions(&mut self, tables: &impl ShardTables) {
        self.0
            .retain(|entry| tables.has_session(entry.request.session));
    }

    pub fn consume_bytes(&mut self, id: Option<GrantId>, length_bytes: u64) {
        if let Some(entry) = self.0.iter_mut().find(|entry| Some(entry.request.id) == id) {
            entry.request.length_bytes = entry.request.length_bytes.saturating_sub(length_bytes);
        }
    }

    /// Returns the first reservation that `free_bytes` do not cover, with the length of its uncovered part.
    pub fn find_uncovered_request(&self, mut free_bytes: u64) -> Option<ReserveSpace> {
        for Reservation { request, .. } in &self.0 {
            match free_bytes.checked_sub(request.length_bytes) {
                Some(remaining_bytes) => free_bytes = remaining_bytes,
                None => {
                    return Some(ReserveSpace {
                        length_bytes: request.length_bytes - free_bytes,
                        ..request.clone()
                    });
                }
            }
        }
        None
    }

    /// Returns the reservation of `stripe`, with the length of `stripe`.
    pub fn find_stripe_request(&self, stripe: &GrantStripe) -> Option<ReserveSpace> {
        let entry = (self.0.iter()).find(|entry| Some(entry.request.id) == stripe.reservation)?;
        Some(ReserveSpace {
            length_bytes: stripe.length_bytes,
            ..entry.request.clone()
        })
    }

    /// Confirms the requests that `free_bytes` cover. With a `refusal`, the others fail, because
    /// tasks that each held a part of their space would block each other.
    pub fn answer_requests(
        &mut self,
        free_bytes: u64,
        data_column_count: u8,
        refusal: Option<&str>,
    ) {
        let confirmed = self.0.iter().filter(|entry| entry.reply.is_none());
        let confirmed_bytes = confirmed.map(|entry| entry.request.length_bytes).sum();
        let mut free_bytes = free_bytes.saturating_sub(confirmed_bytes);
        self.0.retain_mut(
            |Reservation {
                 request,
                 reply,
                 data_column_count: answer,
             }| {
                if let Some(reply) = reply.take_if(|_| request.length_bytes <= free_bytes) {
                    // The copy pads its last row.
                    let row_bytes = u64::from(data_column_count) * BLOCK_PAYLOAD_BYTES as u64;
                    request.length_bytes =
                        (request.length_bytes.next_multiple_of(row_bytes)).min(free_bytes);
                    free_bytes -= request.length_bytes;
                    *answer = Some(data_column_count);
                    let _ = reply.send(Ok(data_column_count));
                } else if let Some(reason) = refusal
                    && let Some(reply) = reply.take()
                {
                    let _ = reply.send(Err(Error::NoWritableSegment {
                        reason: reason.to_owned(),
                    }));
                    return false;
                }
                true
            },
        );
    }
}
