//! This mount's range leases on one file, and the calls that use or await them. It does no I/O.
//!
//! Invariants:
//! - A request is admitted only within a held lease that is not being recalled.
//! - A range is released only while nothing uses it: no admitted request, buffered write or cached page.
//! - A grant admits its request before a later recall can take the range.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use shinglefs_protocol::SessionId;
use shinglefs_protocol::range_lease::LeaseMode::{Append, Map, Record, Write};
use shinglefs_protocol::range_lease::{
    ByMode, LeaseEvent, LeaseMessage, LeaseMode, WHOLE_FILE, intersect_ranges,
};

use crate::PAGE_BYTES;

/// What the kernel has done to its pages for a request.
#[derive(Clone, Default, PartialEq)]
pub(crate) enum PageUse {
    #[default]
    None,
    /// It has locked the pages of the range, of which it has no valid copy.
    Fill,
    /// It has copied a write to this range. The last page may be locked, if it is incomplete.
    Copy(Range<u64>),
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// It waits for the end of a recall, of a suspension or of a reclaim.
    Deferred,
    Sent,
    Admitted,
}

#[derive(Clone)]
pub(crate) struct LeaseRequest {
    pub mode: LeaseMode,
    pub range: Range<u64>,
    pub desired_ranges: Vec<Range<u64>>,
    pub page_use: PageUse,
    /// Whether a recall waits for it, as for a reclaim.
    pub is_awaited_by_recalls: bool,
}

impl LeaseRequest {
    pub fn new(mode: LeaseMode, range: Range<u64>) -> Self {
        Self {
            mode,
            range,
            desired_ranges: Vec::new(),
            page_use: PageUse::None,
            is_awaited_by_recalls: false,
        }
    }

    /// Returns the range that it uses in `mode`.
    fn find_range(&self, mode: LeaseMode) -> Option<Range<u64>> {
        let range = match &self.page_use {
            _ if mode == self.mode => self.range.clone(),
            PageUse::Copy(range) if (self.mode, mode) == (Write, Map) => {
                range.start.next_multiple_of(PAGE_BYTES as u64)..round_down(range.end)
            }
            _ => return None,
        };
        (!range.is_empty()).then_some(range)
    }
}

fn round_down(offset: u64) -> u64 {
    offset - offset % PAGE_BYTES as u64
}

fn round_to_pages(range: &Range<u64>) -> Range<u64> {
    let end = range.end.checked_next_multiple_of(PAGE_BYTES as u64);
    round_down(range.start)..end.unwrap_or(u64::MAX)
}

/// Returns the parts of `range` that are in `set`.
pub(super) fn list_overlaps(set: &RangeSet<u64>, range: &Range<u64>) -> Vec<Range<u64>> {
    Vec::from_iter((set.overlapping(range)).filter_map(|other| intersect_ranges(other, range)))
}

#[derive(Default)]
pub(crate) struct LeaseTable {
    held: ByMode<RangeSet<u64>>,
    /// Includes every range with an admitted request, a buffered write or append, or a cached page.
    used: ByMode<RangeSet<u64>>,
    recalled: ByMode<RangeSet<u64>>,
    /// The bytes that have been recalled of the pages in `recalled[Map]`.
    recalled_bytes: RangeSet<u64>,
    requests: BTreeMap<u64, (LeaseRequest, Phase)>,
    /// A grant with a lower id belongs to leases that a `Close` has ended.
    first_request_id: u64,
    /// The session under which `used` was leased, from its end until the reclaim.
    pub expired_session: Option<SessionId>,
    /// Whether the session may have expired.
    pub is_suspended: bool,
    /// The lowest offset from which another mount's truncation has recalled pages.
    pub truncation_offset: Option<u64>,
    /// The owner sends them in order.
    pub messages: Vec<LeaseMessage>,
}

impl LeaseTable {
    pub fn new(first_request_id: u64) -> Self {
        Self {
            first_request_id,
            ..Self::default()
        }
    }

    pub fn add_creator_leases(&mut self) {
        for mode in [Write, Append, Record] {
            self.held[mode].insert(WHOLE_FILE);
        }
    }

    /// Whether no other mount can have changed a used range.
    pub fn is_intact(&self) -> bool {
        !self.is_suspended && self.expired_session.is_none()
    }

    /// Whether no other mount has a lease.
    pub fn is_exclusive(&self) -> bool {
        self.is_intact() && self.is_held(Write, &WHOLE_FILE)
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    pub fn used_ranges(&self, mode: LeaseMode) -> &RangeSet<u64> {
        &self.used[mode]
    }

    pub fn recalled_ranges(&self, mode: LeaseMode) -> &RangeSet<u64> {
        &self.recalled[mode]
    }

    pub fn count_write_ranges(&self) -> usize {
        self.held[Write].len()
    }

    pub fn is_held(&self, mode: LeaseMode, range: &Range<u64>) -> bool {
        (self.held[mode].gaps(range)).all(|gap| mode == Map && self.is_held(Write, &gap))
    }

    fn is_deferred(&self, request: &LeaseRequest) -> bool {
        let is_recalled = |mode: LeaseMode| self.recalled[mode].overlaps(&request.range);
        match request.mode {
            _ if request.is_awaited_by_recalls => false,
            Append | Record => !self.is_intact() || is_recalled(request.mode),
            _ => !self.is_intact() || is_recalled(Write) || is_recalled(Map),
        }
    }

    /// Whether [`Self::add_request`] would admit `request` at once.
    pub fn may_admit(&self, request: &LeaseRequest) -> bool {
        !self.is_deferred(request) && self.is_held(request.mode, &request.range)
    }

    /// `id` exceeds those of all earlier requests on the shard.
    pub fn add_request(&mut self, id: u64, request: LeaseRequest) {
        self.advance_request(id, request, Phase::Deferred);
    }

    pub fn is_admitted(&self, id: u64) -> bool {
        self.requests[&id].1 == Phase::Admitted
    }

    pub fn remove_request(&mut self, id: u64) {
        if let Some((_, Phase::Sent)) = self.requests.remove(&id) {
            self.messages.push(LeaseMessage::Cancel { id });
        }
    }

    fn advance_request(&mut self, id: u64, request: LeaseRequest, mut phase: Phase) {
        if self.may_admit(&request) {
            self.messages
                .extend((phase == Phase::Sent).then_some(LeaseMessage::Cancel { id }));
            for mode in LeaseMode::ALL {
                self.used[mode].extend(request.find_range(mode));
            }
            phase = Phase::Admitted;
        } else if phase == Phase::Deferred && !self.is_deferred(&request) {
            self.messages.push(LeaseMessage::Acquire {
                id,
                mode: request.mode,
                range: request.range.clone(),
                desired_ranges: request.desired_ranges.clone(),
            });
            phase = Phase::Sent;
        }
        self.requests.insert(id, (request, phase));
    }

    /// Admits or sends the waiting requests that can proceed.
    pub fn advance_requests(&mut self) {
        let waiting = (self.requests).extract_if(.., |_, (_, phase)| *phase != Phase::Admitted);
        for (id, (request, phase)) in Vec::from_iter(waiting) {
            self.advance_request(id, request, phase);
        }
    }

    fn list_admitted_ranges(&self, mode: LeaseMode) -> impl Iterator<Item = Range<u64>> {
        (self.requests.values())
            .filter(|(_, phase)| *phase == Phase::Admitted)
            .filter_map(move |(request, _)| request.find_range(mode))
    }

    /// Whether an admitted request uses a part of `ranges` in `mode`.
    pub fn has_admitted_request(&self, mode: LeaseMode, ranges: &RangeSet<u64>) -> bool {
        (self.list_admitted_ranges(mode)).any(|range| ranges.overlaps(&range))
    }

    /// Whether an admitted request precedes the one with `id`.
    pub fn has_earlier_admission(&self, id: u64) -> bool {
        (self.requests.range(..id)).any(|(_, (_, phase))| *phase == Phase::Admitted)
    }

    /// Returns the pages that waiting requests have locked, and those that they may have locked.
    pub fn list_locked_pages(&self) -> [RangeSet<u64>; 2] {
        let [mut locked, mut possibly_locked] = [RangeSet::new(), RangeSet::new()];
        for (request, phase) in self.requests.values() {
            match &request.page_use {
                _ if *phase == Phase::Admitted => {}
                PageUse::Fill => locked.insert(round_to_pages(&request.range)),
                PageUse::Copy(range) => {
                    let page_bytes = rustix::param::page_size() as u64;
                    let offset = (range.end - 1) - (range.end - 1) % page_bytes;
                    possibly_locked.insert(offset..offset + page_bytes);
                }
                PageUse::None => {}
            }
        }
        [locked, possibly_locked]
    }

    /// Narrows the used ranges of another mode than `Map` to those of admitted requests and `buffered_ranges`.
    pub fn set_buffered_ranges(&mut self, mode: LeaseMode, mut buffered_ranges: RangeSet<u64>) {
        buffered_ranges.extend(self.list_admitted_ranges(mode));
        self.used[mode] = buffered_ranges;
    }

    /// Releases the unused parts of each lease of `mode` that overlaps `range`.
    pub fn release_unused(&mut self, mode: LeaseMode, range: &Range<u64>) {
        let leases = self.held[mode].overlapping(range);
        for gap in Vec::from_iter(leases.flat_map(|lease| self.used[mode].gaps(lease))) {
            if mode == Write {
                for pages in list_overlaps(&self.used[Map], &gap) {
                    self.held[Map].insert(pages.clone());
                    self.messages.push(LeaseMessage::Hold(Map, pages));
                }
            }
            self.held[mode].remove(gap.clone());
            self.messages.push(LeaseMessage::Release(mode, gap));
        }
    }

    pub fn apply_event(&mut self, event: LeaseEvent) {
        match event {
            LeaseEvent::Grant { id, .. } if id < self.first_request_id => {}
            LeaseEvent::Grant { id, mode, ranges } => {
                self.held[mode].extend(ranges);
                if let Some((_, phase @ Phase::Sent)) = self.requests.get_mut(&id) {
                    *phase = Phase::Deferred;
                }
                self.advance_requests();
            }
            LeaseEvent::Recall {
                mode,
                range,
                is_truncation,
            } => {
                self.release_unused(mode, &range);
                if self.used[mode].overlaps(&range) {
                    self.begin_recall(mode, range.clone());
                    if is_truncation && mode == Map {
                        let offset = self.truncation_offset.get_or_insert(range.start);
                        *offset = range.start.min(*offset);
                    }
                }
            }
            LeaseEvent::CheckHandle { .. } => unreachable!("the receiver of events answers it"),
            LeaseEvent::Report => {
                for mode in LeaseMode::ALL {
                    self.release_unused(mode, &WHOLE_FILE);
                }
                for mode in LeaseMode::ALL {
                    let leases = self.held[mode].iter().cloned();
                    (self.messages).extend(leases.map(|range| LeaseMessage::Hold(mode, range)));
                }
                self.messages.push(LeaseMessage::FinishReport);
            }
        }
    }

    /// Admits no request in `range` until [`Self::finish_recall`].
    pub fn begin_recall(&mut self, mode: LeaseMode, range: Range<u64>) {
        self.recalled_bytes
            .extend((mode == Map).then(|| range.clone()));
        self.recalled[mode].insert(match mode {
            Map => round_to_pages(&range),
            _ => range,
        });
    }

    /// Releases `range`, whose writes are committed or whose pages are dropped.
    pub fn release_range(&mut self, mode: LeaseMode, range: &Range<u64>) {
        self.used[mode].remove(range.clone());
        self.release_unused(mode, range);
    }

    /// Returns the bytes of recalled `pages` that other mounts wait for.
    pub fn take_recalled_bytes(&mut self, pages: &Range<u64>) -> Vec<Range<u64>> {
        let ranges = list_overlaps(&self.recalled_bytes, pages);
        self.recalled_bytes.remove(pages.clone());
        ranges
    }

    /// Releases recalled `ranges` except for `kept_ranges`, and admits requests there again.
    pub fn finish_recall(
        &mut self,
        mode: LeaseMode,
        ranges: &RangeSet<u64>,
        kept_ranges: &RangeSet<u64>,
    ) {
        for range in ranges.iter() {
            kept_ranges
                .gaps(range)
                .for_each(|gap| self.release_range(mode, &gap));
            self.recalled[mode].remove(range.clone());
        }
        self.truncation_offset
            .take_if(|_| self.recalled[Map].is_empty());
    }

    /// Call it for a new leader or session, which knows no request.
    pub fn resend_requests(&mut self) {
        for (_, phase) in self.requests.values_mut() {
            if *phase == Phase::Sent {
                *phase = Phase::Deferred;
            }
        }
    }

    /// Records that the leases have ended with `session`.
    pub fn end_session(&mut self, session: SessionId) {
        self.held = ByMode::default();
        if LeaseMode::ALL
            .iter()
            .any(|&mode| !self.used[mode].is_empty())
        {
            self.expired_session.get_or_insert(session);
        }
    }
}
