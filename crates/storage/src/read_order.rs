//! Chooses the next read of a turn. That is the one with the earliest deadline, with two exceptions.
//!
//! A read that needs no seek goes first if its deadline is not much later. And once reads are late, their
//! deadlines give only the order of arrival, in which a paced stream would wait for the whole backlog of
//! a restore. Its reads have a higher weight than the user's others, and go first when they are due.
//!
//! Invariant: the backlog gets its share by weight of the transfers that no burst takes.

use std::time::Duration;

use shinglefs_protocol::ZoneId;
use tokio::time::Instant;

use crate::state::ReadJob;

/// The deadlines of an unpaced reader's whole window lie within this time.
const MAX_READ_REORDERING: Duration = Duration::from_millis(250);
/// A read is due this long before its deadline. It covers the reads that become due at about the same time.
const DUE_MARGIN: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct ReadOrder {
    /// The zone and the offset at which the last transfer ended.
    pub last_read_end: Option<(ZoneId, u64)>,
    /// The transfers that went before a late read because of their weight, since one last had to wait.
    overtaking_count: u16,
    pub is_burst: bool,
    pub was_urgent: bool,
}

impl ReadOrder {
    /// `reads` are in the order of their queue.
    pub fn choose_read<'a>(
        &mut self,
        reads: impl Iterator<Item = &'a ReadJob> + Clone,
        now: Instant,
    ) -> Option<&'a ReadJob> {
        let first = reads.clone().next()?;
        let list_until = |time| reads.clone().take_while(move |read| read.deadline <= time);
        let find_heavier_read = |read: &'a ReadJob| {
            let (own, other) = (read.owner?.weight, first.owner?.weight);
            (own > other).then_some((read, own.get() / other))
        };
        if self.is_burst && crate::knob("KS") > 0.0 {
            let urgent = reads.clone().filter(|read| read.is_urgent(now));
            if let Some(next) = urgent.clone().find(|read| Some((read.zone, read.range.start)) == self.last_read_end) { return Some(next); }
            let mut start = first;
            while let Some(previous) = urgent.clone().find(|read| read.zone == start.zone && read.range.start < start.range.start && read.range.end >= start.range.start) { start = previous; }
            return Some(start);
        }
        if first.deadline < now && !(self.is_burst && crate::knob("KO") > 0.0)
            && let Some((read, ratio)) = list_until(now + DUE_MARGIN).find_map(find_heavier_read)
        {
            if self.overtaking_count < ratio {
                self.overtaking_count += 1;
                return Some(read);
            }
            self.overtaking_count = 0;
        }
        list_until(first.deadline + MAX_READ_REORDERING)
            .find(|read| Some((read.zone, read.range.start)) == self.last_read_end)
            .or(Some(first))
    }
}
