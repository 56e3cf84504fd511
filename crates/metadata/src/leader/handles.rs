//! The liveness of sessions, their open handles, and the choice of orphans to delete.
//!
//! Invariant: an orphan is deleted only if no session can have it open. Choosing an orphan and
//! registering a handle exclude each other, and a chosen inode cannot be opened. A choice holds for
//! one command only, because an orphan that survives it may be linked, opened and unlinked again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use rustc_hash::{FxHashMap, FxHashSet};
use shinglefs_protocol::session::{InodeList, KeepAlive, SESSION_TIMEOUT};
use shinglefs_protocol::{Error, InodeId, Result, SessionId};
use tokio::time::Instant;

/// How long an orphan can be opened by a kernel that looked its name up before the unlink.
const ORPHAN_GRACE_PERIOD: Duration = Duration::from_millis(500);
/// How long a file that was created for another shard's directory awaits its creator's first open.
const FIRST_OPEN_TIMEOUT: Duration = SESSION_TIMEOUT;
/// A running mount sends a keep-alive every 3 s, so a session that is idle for longer is likely to expire.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// Each new leader gives a session at least this long to reach it.
const MIN_RENEWAL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
struct SessionHandles {
    /// Counted in ticks, so that a pause of the leader's process expires no session.
    idle_time: Duration,
    /// Whether the replicated state may have an idle time of the session, now or after a pending commit.
    is_idle_time_recorded: bool,
    /// Whether the session may have handles that only a previous leader knew.
    is_unasserted: bool,
    keep_alive_sequence: u64,
    /// The handle sequence up to which that keep-alive is complete.
    handle_sequence: u64,
    /// The further ones that it covers.
    resolved_handles: Vec<Range<u64>>,
    /// The open inodes of that keep-alive.
    listed_inodes: FxHashSet<InodeId>,
    /// The handle sequences of each inode that the keep-alive does not cover.
    handles: FxHashMap<InodeId, BTreeSet<u64>>,
}

impl SessionHandles {
    fn is_reported(&self, sequence: u64) -> bool {
        let ranges = &self.resolved_handles;
        let index = ranges.partition_point(|range| range.end <= sequence);
        sequence <= self.handle_sequence
            || ranges
                .get(index)
                .is_some_and(|range| range.start <= sequence)
    }

    fn count_references(&self, inode: &InodeId) -> u32 {
        u32::from(self.listed_inodes.contains(inode)) + u32::from(self.handles.contains_key(inode))
    }

    fn is_expired(&self) -> bool {
        // The first tick after a keep-alive can follow it at once, and counts in full.
        self.idle_time > SESSION_TIMEOUT
    }
}

#[derive(Default)]
pub struct HandleTable {
    sessions: BTreeMap<SessionId, SessionHandles>,
    /// How often each inode is in a session's `listed_inodes` or `handles`.
    holder_counts: FxHashMap<InodeId, u32>,
    /// When each orphan was first seen.
    orphan_times: FxHashMap<InodeId, Instant>,
    chosen_orphans: BTreeSet<InodeId>,
    /// The inodes that [`Self::expect_first_open`] protects.
    first_open_deadlines: FxHashMap<InodeId, Instant>,
    /// Inodes from this one on were created in this term, so all of their handles are known.
    first_new_inode: InodeId,
}

fn release_holder(holder_counts: &mut FxHashMap<InodeId, u32>, inode: InodeId) {
    let count = holder_counts
        .get_mut(&inode)
        .expect("each handle is counted");
    *count -= 1;
    if *count == 0 {
        holder_counts.remove(&inode);
    }
}

impl HandleTable {
    pub fn new(
        sessions: Vec<SessionId>,
        recorded_handles: Vec<(SessionId, (u64, InodeId))>,
        first_new_inode: InodeId,
    ) -> Self {
        let mut table = Self {
            first_new_inode,
            ..Self::default()
        };
        for session in sessions {
            table.sessions.entry(session).or_default().is_unasserted = true;
        }
        table.add_recorded_handles(recorded_handles);
        table
    }

    /// Adds those handles of recorded creations that no keep-alive covers yet.
    pub fn add_recorded_handles(&mut self, handles: Vec<(SessionId, (u64, InodeId))>) {
        for (session, (sequence, inode)) in handles {
            if !self
                .sessions
                .entry(session)
                .or_default()
                .is_reported(sequence)
            {
                self.add_handle(session, sequence, inode);
            }
        }
    }

    /// Keeps `inode` until its creator registers its handle, which takes a request of its own.
    pub fn expect_first_open(&mut self, inode: InodeId) {
        let deadline = Instant::now() + FIRST_OPEN_TIMEOUT;
        self.first_open_deadlines.insert(inode, deadline);
    }

    pub fn list_handles(&self) -> impl Iterator<Item = (InodeId, SessionId)> {
        (self.sessions.iter()).flat_map(|(&id, session)| {
            let unlisted = session
                .handles
                .keys()
                .filter(|inode| !session.listed_inodes.contains(inode));
            unlisted
                .chain(&session.listed_inodes)
                .map(move |&inode| (inode, id))
        })
    }

    /// Returns the open inodes of the latest keep-alive of `session`.
    pub fn list_reported_inodes(&self, session: SessionId) -> Vec<InodeId> {
        let inodes = self.sessions.get(&session).map(|row| &row.listed_inodes);
        Vec::from_iter(inodes.into_iter().flatten().copied())
    }

    /// Whether each session that an earlier leader has served has reported to this one since.
    pub fn are_all_asserted(&self) -> bool {
        !self.sessions.values().any(|session| session.is_unasserted)
    }

    pub fn is_silent(&self, session: SessionId) -> bool {
        (self.sessions.get(&session)).is_none_or(|session| session.idle_time > SILENCE_TIMEOUT)
    }

    pub fn has_handle(&self, session: SessionId, inode: InodeId) -> bool {
        (self.sessions.get(&session)).is_some_and(|session| session.count_references(&inode) > 0)
    }

    pub fn is_deleting(&self, inode: InodeId) -> bool {
        self.chosen_orphans.contains(&inode)
    }

    pub fn add_handle(&mut self, session: SessionId, sequence: u64, inode: InodeId) {
        self.first_open_deadlines.remove(&inode);
        let handles = &mut self.sessions.entry(session).or_default().handles;
        let sequences = handles.entry(inode).or_insert_with(|| {
            *self.holder_counts.entry(inode).or_default() += 1;
            BTreeSet::new()
        });
        sequences.insert(sequence);
    }

    pub fn renew_session(&mut self, request: &KeepAlive, term: u64) -> Result<()> {
        let session = self.sessions.entry(request.session).or_default();
        if session.is_expired() {
            return Err(Error::SessionExpired {
                session: request.session,
            });
        }
        session.idle_time = Duration::ZERO;
        let (opened, closed) = match &request.open_inodes {
            InodeList::Whole(inodes) if request.sequence > session.keep_alive_sequence => (
                inodes,
                &Vec::from_iter(session.listed_inodes.iter().copied()),
            ),
            InodeList::Changes { opened, closed }
                if request.sequence.checked_sub(1) == Some(session.keep_alive_sequence) =>
            {
                (opened, closed)
            }
            _ => return Ok(()),
        };
        for inode in closed
            .iter()
            .filter(|inode| session.listed_inodes.remove(inode))
        {
            release_holder(&mut self.holder_counts, *inode);
        }
        for inode in opened
            .iter()
            .filter(|inode| session.listed_inodes.insert(**inode))
        {
            *self.holder_counts.entry(*inode).or_default() += 1;
        }
        session.keep_alive_sequence = request.sequence;
        session.handle_sequence = request.handle_sequence;
        session.is_unasserted &= request.asserted_term != term;
        session.resolved_handles = request.resolved_handles.clone().unwrap_or_default();
        let mut handles = std::mem::take(&mut session.handles);
        handles.retain(|inode, sequences| {
            sequences.retain(|sequence| !session.is_reported(*sequence));
            if sequences.is_empty() {
                release_holder(&mut self.holder_counts, *inode);
            }
            !sequences.is_empty()
        });
        session.handles = handles;
        Ok(())
    }

    pub fn inherit_idle_times(&mut self, idle_times: &OrdMap<SessionId, u64>) {
        for (id, seconds) in idle_times {
            self.sessions.entry(*id).or_default().idle_time = Duration::from_secs(*seconds);
        }
        self.confirm_idle_times(idle_times);
    }

    /// Returns the idle seconds that the caller is about to commit.
    pub fn prepare_idle_times(&mut self) -> OrdMap<SessionId, u64> {
        let mut idle_times = OrdMap::new();
        for (id, session) in &mut self.sessions {
            if session.idle_time > SILENCE_TIMEOUT {
                session.is_idle_time_recorded = true;
                let idle_time = session.idle_time.min(SESSION_TIMEOUT - MIN_RENEWAL_TIMEOUT);
                idle_times.insert(*id, idle_time.as_secs());
            }
        }
        idle_times
    }

    /// `idle_times` are those of the replicated state, with no commit of others pending.
    pub fn confirm_idle_times(&mut self, idle_times: &OrdMap<SessionId, u64>) {
        for (id, session) in &mut self.sessions {
            session.is_idle_time_recorded = idle_times.contains_key(id);
        }
    }

    pub fn is_idle_time_recorded(&self, session: SessionId) -> bool {
        (self.sessions.get(&session)).is_some_and(|session| session.is_idle_time_recorded)
    }

    /// Keeps exactly the sorted `live_sessions`, ages them by `elapsed`, and returns the expired.
    pub fn age_sessions(
        &mut self,
        live_sessions: &[SessionId],
        elapsed: Duration,
    ) -> Vec<SessionId> {
        self.sessions.retain(|id, session| {
            let is_live = live_sessions.binary_search(id).is_ok();
            if !is_live {
                for inode in session.handles.keys().chain(&session.listed_inodes) {
                    release_holder(&mut self.holder_counts, *inode);
                }
            }
            is_live
        });
        let is_expired = |id: &SessionId| {
            let session = self.sessions.entry(*id).or_default();
            let is_expired = session.is_expired();
            session.idle_time += elapsed;
            is_expired
        };
        live_sessions.iter().copied().filter(is_expired).collect()
    }

    /// Lists the `orphans` that only silent sessions may have open.
    pub fn list_unused_orphans(&self, orphans: &OrdSet<InodeId>) -> impl Iterator<Item = InodeId> {
        let sessions = self.sessions.values().take_while(|_| !orphans.is_empty());
        let silent_sessions =
            Vec::from_iter(sessions.filter(|session| session.idle_time > SILENCE_TIMEOUT));
        orphans.iter().copied().filter(move |inode| {
            let silent_holders =
                (silent_sessions.iter()).map(|session| session.count_references(inode));
            (self.holder_counts.get(inode))
                .is_none_or(|&count| count == silent_holders.sum::<u32>())
        })
    }

    /// Ends the choice once its command is applied. Returns how many of its inodes are still `orphans`.
    pub fn release_chosen(&mut self, orphans: &OrdSet<InodeId>) -> usize {
        let chosen = std::mem::take(&mut self.chosen_orphans).into_iter();
        chosen.filter(|inode| orphans.contains(inode)).count()
    }

    /// Returns up to `max_count` of `orphans` to delete, and refuses new handles on them.
    pub fn choose_orphans(&mut self, orphans: &OrdSet<InodeId>, max_count: usize) -> Vec<InodeId> {
        let now = Instant::now();
        self.chosen_orphans.clear();
        self.first_open_deadlines
            .retain(|_, deadline| *deadline > now);
        // A file that was created without a name leaves `orphans` when it is linked.
        self.orphan_times.retain(|inode, _| orphans.contains(inode));
        if orphans.is_empty() {
            return Vec::new();
        }
        let first_inode = if self.are_all_asserted() {
            InodeId::default()
        } else {
            self.first_new_inode
        };
        for inode in orphans.range(first_inode..) {
            if self.chosen_orphans.len() >= max_count {
                break;
            }
            if now - *self.orphan_times.entry(*inode).or_insert(now) >= ORPHAN_GRACE_PERIOD
                && !self.holder_counts.contains_key(inode)
                && !self.first_open_deadlines.contains_key(inode)
            {
                self.chosen_orphans.insert(*inode);
            }
        }
        self.chosen_orphans.iter().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::ShardId;

    use super::*;

    const SESSION: SessionId = SessionId(1);
    const INODE: InodeId = InodeId(7);
    const TERM: u64 = 3;

    fn create_keep_alive(
        (sequence, handle_sequence): (u64, u64),
        inodes: &[InodeId],
        asserted_term: u64,
    ) -> KeepAlive {
        let open_inodes = InodeList::Whole(inodes.to_vec());
        KeepAlive {
            lease_messages: None,
            resolved_handles: None,
            credits: Default::default(),
            shard: ShardId::ROOT,
            session: SESSION,
            sequence,
            handle_sequence,
            open_inodes,
            asserted_term,
        }
    }

    async fn is_deleted_after_grace_period(table: &mut HandleTable) -> bool {
        table.choose_orphans(&OrdSet::unit(INODE), 1);
        tokio::time::advance(ORPHAN_GRACE_PERIOD).await;
        table.choose_orphans(&OrdSet::unit(INODE), 1) == [INODE]
    }

    #[tokio::test(start_paused = true)]
    async fn orphan_survives_keep_alives_that_are_older_than_its_handle() {
        let mut table = HandleTable::default();
        table.add_handle(SESSION, 5, INODE);
        for (sequence, inodes) in [(4, &[][..]), (6, &[INODE]), (5, &[])] {
            table
                .renew_session(&create_keep_alive((sequence, sequence), inodes, TERM), TERM)
                .unwrap();
            assert!(!is_deleted_after_grace_period(&mut table).await);
        }
        table
            .renew_session(&create_keep_alive((7, 6), &[], TERM), TERM)
            .unwrap();
        assert!(is_deleted_after_grace_period(&mut table).await);
        assert!(table.is_deleting(INODE));
    }

    #[tokio::test(start_paused = true)]
    async fn orphan_survives_failover_until_every_session_asserts_its_handles() {
        let mut table = HandleTable::new(vec![SESSION], Vec::new(), InodeId(INODE.0 + 1));
        table
            .renew_session(&create_keep_alive((1, 1), &[], TERM - 1), TERM)
            .unwrap();
        assert!(!is_deleted_after_grace_period(&mut table).await);
        table
            .renew_session(&create_keep_alive((2, 1), &[], TERM), TERM)
            .unwrap();
        assert!(is_deleted_after_grace_period(&mut table).await);
    }

    #[tokio::test(start_paused = true)]
    async fn orphan_created_after_failover_does_not_wait_for_silent_session() {
        let mut table = HandleTable::new(vec![SESSION], Vec::new(), INODE);
        assert!(is_deleted_after_grace_period(&mut table).await);
    }

    #[tokio::test(start_paused = true)]
    async fn linked_anonymous_file_is_forgotten_and_gets_a_new_grace_period() {
        let (mut table, orphans) = (HandleTable::default(), OrdSet::unit(INODE));
        table.choose_orphans(&orphans, 1);
        table.choose_orphans(&OrdSet::new(), 1);
        assert!(table.orphan_times.is_empty());
        tokio::time::advance(ORPHAN_GRACE_PERIOD).await;
        assert_eq!(table.choose_orphans(&orphans, 1), []);
    }

    #[tokio::test(start_paused = true)]
    async fn changes_apply_only_directly_after_their_predecessor() {
        let mut table = HandleTable::default();
        let first_request = create_keep_alive((1, 1), &[INODE], TERM);
        table.renew_session(&first_request, TERM).unwrap();
        for (sequence, is_applied) in [(1, false), (3, false), (2, true)] {
            let open_inodes = InodeList::Changes {
                opened: Vec::new(),
                closed: vec![INODE],
            };
            let request = KeepAlive {
                sequence,
                open_inodes,
                ..first_request.clone()
            };
            table.renew_session(&request, TERM).unwrap();
            assert_eq!(is_deleted_after_grace_period(&mut table).await, is_applied);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn recorded_handle_holds_until_a_keep_alive_covers_it() {
        let mut table = HandleTable::default();
        for (sequence, is_deleted) in [(4, false), (5, true)] {
            let request = create_keep_alive((sequence, sequence), &[], TERM);
            table.renew_session(&request, TERM).unwrap();
            table.add_recorded_handles(vec![(SESSION, (5, INODE))]);
            assert_eq!(is_deleted_after_grace_period(&mut table).await, is_deleted);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_pending_handles_of_a_keep_alive_keep_their_orphans() {
        for (sequences, is_deleted) in [
            ([4, 8], true),
            ([5, 6], false),
            ([7, 8], false),
            ([8, 9], false),
        ] {
            let mut table = HandleTable::default();
            for sequence in sequences {
                table.add_handle(SESSION, sequence, INODE);
            }
            let request = KeepAlive {
                resolved_handles: Some(vec![6..7, 8..9]),
                ..create_keep_alive((1, 4), &[], TERM)
            };
            table.renew_session(&request, TERM).unwrap();
            assert_eq!(
                is_deleted_after_grace_period(&mut table).await,
                is_deleted,
                "{sequences:?}"
            );
        }
    }

    #[test]
    fn expired_session_cannot_be_renewed() {
        let mut table = HandleTable::default();
        let tick = Duration::from_secs(1);
        let tick_count = (1..)
            .find(|_| table.age_sessions(&[SESSION], tick) == [SESSION])
            .unwrap();
        assert!(tick * (tick_count - 1) >= SESSION_TIMEOUT);
        let expected = Err(Error::SessionExpired { session: SESSION });
        assert_eq!(
            table.renew_session(&create_keep_alive((1, 1), &[], TERM), TERM),
            expected
        );
    }
}
