//! The range leases of one inode, and the requests that wait for them. It does no I/O.
//!
//! Invariants:
//! - No two sessions have conflicting leases. A holder that has not reported counts as holding all.
//! - Only a logged holder receives a grant, so the next leader knows whom to ask.
//! - A request is granted after the conflicting ones that precede it, and after every conflicting barrier.
//!   The holder of `Record` overtakes those that still wait, because they may wait for the end of its record.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use rangemap::{RangeMap, RangeSet};
use shinglefs_protocol::SessionId;
use shinglefs_protocol::range_lease::LeaseMode::{Append, Map, Record, Write};
use shinglefs_protocol::range_lease::{
    ByMode, LeaseEvent, LeaseMessage, LeaseMode, WHOLE_FILE, intersect_ranges,
};

pub(super) type Events = Vec<(SessionId, LeaseEvent)>;

#[derive(Default)]
struct Holder {
    held: ByMode<RangeSet<u64>>,
    /// The parts of `held` for which a recall has been sent.
    recalled: ByMode<RangeSet<u64>>,
    /// Whether it has created the file, or has asked for another mode than `Map`.
    is_writer: bool,
    is_logged: bool,
    is_closed: bool,
}

struct Waiter {
    session: SessionId,
    id: u64,
    mode: LeaseMode,
    range: Range<u64>,
    desired_ranges: Vec<Range<u64>>,
}

/// A change that the leader makes itself. It conflicts as a `Write` lease does, and may have an empty range.
#[derive(Clone)]
pub struct Barrier {
    pub session: SessionId,
    pub range: Range<u64>,
    pub is_truncation: bool,
}

struct BarrierState {
    barrier: Barrier,
    has_sent_recalls: bool,
    is_ready: bool,
}

/// Returns the bytes that a lease of `mode` on `range` covers in a file of `size_bytes`.
fn resolve_range(mode: LeaseMode, range: &Range<u64>, size_bytes: u64) -> Range<u64> {
    match mode.is_at_end() {
        true => size_bytes..u64::MAX,
        false => range.clone(),
    }
}

/// The ranges of several requests.
#[derive(Default)]
struct RequestedRanges {
    ranges: ByMode<RangeSet<u64>>,
    /// The highest end of those in each mode. An extension of the file has an end, but no range.
    end_offsets: ByMode<u64>,
}

impl RequestedRanges {
    fn add_request(&mut self, mode: LeaseMode, range: &Range<u64>, size_bytes: u64) {
        let range = resolve_range(mode, range, size_bytes);
        self.end_offsets[mode] = self.end_offsets[mode].max(range.end);
        self.ranges[mode].extend((!range.is_empty()).then_some(range));
    }

    /// Returns the parts of `range` in which a lease of `mode` conflicts with a request.
    fn list_conflicts(
        &self,
        mode: LeaseMode,
        range: &Range<u64>,
        size_bytes: u64,
    ) -> Vec<Range<u64>> {
        let mut modes = (LeaseMode::ALL.into_iter()).filter(|other| mode.conflicts_with(*other));
        if mode.is_at_end() {
            let is_conflicting = modes.any(|other| self.end_offsets[other] > size_bytes);
            return Vec::from_iter(is_conflicting.then_some(WHOLE_FILE));
        }
        (modes.flat_map(|other| self.ranges[other].overlapping(range)))
            .filter_map(|other| intersect_ranges(other, range))
            .collect()
    }
}

#[derive(Default)]
pub(super) struct FileLeases {
    holders: BTreeMap<SessionId, Holder>,
    /// The holders whose leases are unknown, and whether each has been asked.
    unreported_holders: BTreeMap<SessionId, bool>,
    /// Derived: the `Write` leases of `holders`.
    write_index: RangeMap<u64, SessionId>,
    /// Derived: the holders with a lease of each other mode.
    sharing_holders: ByMode<BTreeSet<SessionId>>,
    waiters: VecDeque<Waiter>,
    barriers: BTreeMap<u64, BarrierState>,
}

impl FileLeases {
    pub fn new(logged_holders: Vec<SessionId>) -> Self {
        let mut file = Self::default();
        for session in logged_holders {
            file.holders.entry(session).or_default().is_logged = true;
            file.unreported_holders.insert(session, false);
        }
        file
    }

    pub fn is_unused(&self) -> bool {
        self.holders.is_empty() && self.barriers.is_empty()
    }

    pub fn apply_message(&mut self, session: SessionId, message: LeaseMessage) {
        match message {
            LeaseMessage::Acquire {
                id,
                mode,
                range,
                desired_ranges,
            } => {
                let holder = self.holders.entry(session).or_default();
                holder.is_closed = false;
                holder.is_writer |= mode != Map;
                self.waiters.push_back(Waiter {
                    session,
                    id,
                    mode,
                    range,
                    desired_ranges,
                });
            }
            LeaseMessage::Cancel { id } => {
                (self.waiters).retain(|waiter| (waiter.session, waiter.id) != (session, id))
            }
            LeaseMessage::Release(mode, range) => self.remove_lease(session, mode, range),
            LeaseMessage::Hold(mode, range) => self.insert_lease(session, mode, range),
            LeaseMessage::FinishReport => _ = self.unreported_holders.remove(&session),
            LeaseMessage::ConfirmHandle { .. } => unreachable!("the table applies it"),
            LeaseMessage::Close => {
                // Its removal from the log also ends the records of the mount's expired sessions.
                self.holders.entry(session).or_default();
                self.close_holder(session)
            }
        }
    }

    fn insert_lease(&mut self, session: SessionId, mode: LeaseMode, range: Range<u64>) {
        let Some(holder) = self.holders.get_mut(&session).filter(|_| !range.is_empty()) else {
            return;
        };
        holder.held[mode].insert(range.clone());
        holder.is_writer |= mode != Map;
        match mode {
            Write => self.write_index.insert(range, session),
            _ => _ = self.sharing_holders[mode].insert(session),
        }
    }

    fn remove_lease(&mut self, session: SessionId, mode: LeaseMode, range: Range<u64>) {
        let Some(holder) = self.holders.get_mut(&session).filter(|_| !range.is_empty()) else {
            return;
        };
        if mode == Write {
            let held = holder.held[Write].overlapping(&range);
            for part in held.filter_map(|held| intersect_ranges(held, &range)) {
                self.write_index.remove(part);
            }
        }
        holder.held[mode].remove(range.clone());
        holder.recalled[mode].remove(range.clone());
        if mode == Write {
            // Those parts were recalled in case the holder kept them as `Map`.
            for gap in holder.held[Map].gaps(&range) {
                holder.recalled[Map].remove(gap);
            }
        } else if holder.held[mode].is_empty() {
            self.sharing_holders[mode].remove(&session);
        }
    }

    fn close_holder(&mut self, session: SessionId) {
        for mode in LeaseMode::ALL {
            self.remove_lease(session, mode, WHOLE_FILE);
        }
        self.waiters.retain(|waiter| waiter.session != session);
        self.unreported_holders.remove(&session);
        if let Some(holder) = self.holders.get_mut(&session) {
            (holder.is_closed, holder.is_writer) = (true, false);
        }
    }

    /// Returns whether `session` was a holder.
    pub fn remove_holder(&mut self, session: SessionId) -> bool {
        self.holders.contains_key(&session) && {
            self.close_holder(session);
            self.holders.remove(&session).is_some()
        }
    }

    /// Returns whether the log must add `session` (`true`) or remove it (`false`), if either.
    pub fn find_log_change(&self, session: SessionId) -> Option<bool> {
        let holder = self.holders.get(&session)?;
        (holder.is_closed || !holder.is_logged).then_some(!holder.is_closed)
    }

    /// Call it with `false` before the removal of `session` is proposed, and with `true` after its addition.
    pub fn set_logged(&mut self, session: SessionId, is_logged: bool) {
        if let Some(holder) = self.holders.get_mut(&session) {
            holder.is_logged = is_logged;
        }
    }

    pub fn add_barrier(&mut self, id: u64, barrier: Barrier) {
        let state = BarrierState {
            barrier,
            has_sent_recalls: false,
            is_ready: false,
        };
        self.barriers.insert(id, state);
    }

    pub fn is_barrier_ready(&self, id: u64) -> bool {
        self.barriers[&id].is_ready
    }

    pub fn has_barriers(&self) -> bool {
        !self.barriers.is_empty()
    }

    pub fn remove_barrier(&mut self, id: u64) {
        self.barriers.remove(&id);
    }

    pub fn request_reports(&mut self, except: Option<SessionId>, events: &mut Events) {
        for (&session, is_asked) in &mut self.unreported_holders {
            if Some(session) != except && !std::mem::replace(is_asked, true) {
                events.push((session, LeaseEvent::Report));
            }
        }
    }

    /// Grants the requests that can be granted, and recalls what the others wait for.
    pub fn serve_requests(&mut self, size_bytes: u64, events: &mut Events) {
        // `active` has those of `earlier` that wait for nothing.
        let (mut earlier, mut active) = (RequestedRanges::default(), RequestedRanges::default());
        let mut barriers = std::mem::take(&mut self.barriers);
        for state in barriers.values_mut() {
            earlier.add_request(Write, &state.barrier.range, size_bytes);
            self.serve_barrier(state, size_bytes, events);
            if state.is_ready {
                active.add_request(Write, &state.barrier.range, size_bytes);
            }
        }
        self.barriers = barriers;
        if self.waiters.is_empty() {
            return;
        } else if !self.unreported_holders.is_empty() {
            return self.request_reports(None, events);
        }
        let mut granted = Vec::new();
        for waiter in std::mem::take(&mut self.waiters) {
            let (session, mode, range) = (waiter.session, waiter.mode, &waiter.range);
            let predecessors = match self.sharing_holders[Record].contains(&session) {
                true => &active,
                false => &earlier,
            };
            if predecessors
                .list_conflicts(mode, range, size_bytes)
                .is_empty()
            {
                let mut conflicts = self.list_conflicts(session, mode, range, size_bytes);
                if conflicts.is_empty() && self.holders[&session].is_logged {
                    // A recall must follow the grant, so a conflicting request waits for the next pass.
                    earlier.add_request(mode, range, size_bytes);
                    active.add_request(mode, range, size_bytes);
                    granted.push(waiter);
                    continue;
                }
                // The rest of a record would take the other leases back for each of its parts.
                if conflicts.iter().any(|(_, mode, _)| *mode == Record) {
                    conflicts.retain(|(_, mode, _)| *mode == Record);
                }
                self.recall_leases(conflicts, mode, false, events);
            }
            earlier.add_request(mode, range, size_bytes);
            self.waiters.push_back(waiter);
        }
        if !granted.is_empty() {
            for waiter in granted {
                self.grant_request(waiter, &earlier, size_bytes, events);
            }
            self.serve_requests(size_bytes, events);
        }
    }

    fn serve_barrier(&mut self, state: &mut BarrierState, size_bytes: u64, events: &mut Events) {
        let Barrier { session, range, .. } = &state.barrier;
        if state.is_ready {
            return;
        } else if (self.unreported_holders.keys()).any(|other| other != session) {
            return self.request_reports(Some(*session), events);
        }
        let conflicts = self.list_conflicts(*session, Write, range, size_bytes);
        state.is_ready = conflicts.is_empty();
        let is_first = !std::mem::replace(&mut state.has_sent_recalls, true);
        let is_truncation = state.barrier.is_truncation && is_first;
        self.recall_leases(conflicts, Write, is_truncation, events);
    }

    /// Returns the leases of other sessions than `session` that conflict with `mode` on `range`.
    fn list_conflicts(
        &self,
        session: SessionId,
        mode: LeaseMode,
        range: &Range<u64>,
        size_bytes: u64,
    ) -> Vec<(SessionId, LeaseMode, Range<u64>)> {
        let range = resolve_range(mode, range, size_bytes);
        let mut conflicts = Vec::new();
        let mut add_conflict = |other, mode, held: &Range<u64>| {
            let part = intersect_ranges(held, &range).filter(|_| other != session);
            conflicts.extend(part.map(|part| (other, mode, part)));
        };
        for (held, &other) in self.write_index.overlapping(&range) {
            add_conflict(other, Write, held);
        }
        for &other in self.sharing_holders[Map]
            .iter()
            .filter(|_| mode.conflicts_with(Map))
        {
            for held in self.holders[&other].held[Map].overlapping(&range) {
                add_conflict(other, Map, held);
            }
        }
        for held_mode in [Append, Record] {
            if mode.conflicts_with(held_mode) && range.end > size_bytes {
                let holders =
                    (self.sharing_holders[held_mode].iter()).filter(|other| **other != session);
                conflicts.extend(holders.map(|&other| (other, held_mode, WHOLE_FILE)));
            }
        }
        conflicts
    }

    /// Recalls `conflicts` for a request of `requested_mode`. A truncation repeats earlier recalls.
    fn recall_leases(
        &mut self,
        conflicts: Vec<(SessionId, LeaseMode, Range<u64>)>,
        requested_mode: LeaseMode,
        is_truncation: bool,
        events: &mut Events,
    ) {
        for (session, held_mode, range) in conflicts {
            let holder = self.holders.get_mut(&session).expect("it has a lease");
            let implied_mode = (held_mode == Write && requested_mode != Map).then_some(Map);
            // In this order, the holder admits no fill between the two.
            for mode in [held_mode].into_iter().chain(implied_mode) {
                if is_truncation || holder.recalled[mode].gaps(&range).next().is_some() {
                    holder.recalled[mode].insert(range.clone());
                    let recall = LeaseEvent::Recall {
                        mode,
                        range: range.clone(),
                        is_truncation,
                    };
                    events.push((session, recall));
                }
            }
        }
    }

    /// `requested` has the ranges of all requests, which only those requests receive.
    fn grant_request(
        &mut self,
        mut waiter: Waiter,
        requested: &RequestedRanges,
        size_bytes: u64,
        events: &mut Events,
    ) {
        let (session, id, mode) = (waiter.session, waiter.id, waiter.mode);
        let is_contended = self.holders.iter().any(|(other, holder)| {
            *other != session && !holder.is_closed && (mode != Map || holder.is_writer)
        });
        if !is_contended {
            waiter.desired_ranges = vec![WHOLE_FILE];
        }
        let mut ranges = RangeSet::new();
        for desired in waiter.desired_ranges.iter().filter(|_| !mode.is_at_end()) {
            ranges.extend((!desired.is_empty()).then(|| desired.clone()));
            for (_, mode, range) in self.list_conflicts(session, mode, desired, size_bytes) {
                ranges.remove(resolve_range(mode, &range, size_bytes));
            }
            for range in requested.list_conflicts(mode, desired, size_bytes) {
                ranges.remove(range);
            }
        }
        ranges.extend((!waiter.range.is_empty()).then_some(waiter.range));
        let held = &self.holders[&session].held;
        let mut ranges = Vec::from_iter(ranges.iter().flat_map(|range| held[mode].gaps(range)));
        if mode == Map {
            // The holder may be turning such a part into `Map`, and may release it before this grant arrives.
            ranges = Vec::from_iter(ranges.iter().flat_map(|range| held[Write].gaps(range)));
        }
        for range in &ranges {
            self.insert_lease(session, mode, range.clone());
        }
        events.push((session, LeaseEvent::Grant { id, mode, ranges }));
    }
}
