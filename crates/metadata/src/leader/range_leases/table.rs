//! The range leases of one shard in one term, and each session's queue of events. It does no I/O.
//!
//! An inode enters the table with its first message or barrier. So a file that only its creator writes
//! takes no memory here until its close.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shinglefs_protocol::range_lease::{
    EventBatch, EventCursor, LeaseEvent, LeaseMessage, MAX_BATCH_COUNT, MessageBatch,
};
use shinglefs_protocol::{InodeId, SessionId};

use super::file::{Barrier, Events, FileLeases};
use crate::state::HolderChanges;

/// What the table reads of the replicated state.
pub trait LoggedFiles {
    fn get_size(&self, inode: InodeId) -> u64;
    fn list_holders(&self, inode: InodeId) -> Vec<SessionId>;
}

#[derive(Default)]
struct Channel {
    message_count: u64,
    acknowledged_count: u64,
    events: VecDeque<(InodeId, LeaseEvent)>,
}

/// The tasks that the latest calls have given work.
#[derive(Default)]
pub struct Wakeups {
    pub sessions: BTreeSet<SessionId>,
    pub has_barriers: bool,
    pub has_unlogged_holder: bool,
}

#[derive(Default)]
pub struct RangeLeaseTable {
    term: u64,
    files: BTreeMap<InodeId, FileLeases>,
    channels: BTreeMap<SessionId, Channel>,
    /// The holders that the log may have to add or remove.
    changed_holders: BTreeSet<(InodeId, SessionId)>,
    last_barrier_id: u64,
    /// The handles that each check in progress still waits for.
    handle_checks: BTreeMap<u64, BTreeSet<(InodeId, SessionId)>>,
    last_check_id: u64,
    wakeups: Wakeups,
}

impl RangeLeaseTable {
    /// Asks the logged holders of `inodes` for their leases.
    pub fn new(term: u64, inodes: BTreeSet<InodeId>, log: &impl LoggedFiles) -> Self {
        let mut table = Self {
            term,
            ..Self::default()
        };
        for inode in inodes {
            let mut events = Events::new();
            (table.load_file(inode, log)).request_reports(None, &mut events);
            table.queue_events(inode, events);
        }
        table
    }

    pub fn take_wakeups(&mut self) -> Wakeups {
        std::mem::take(&mut self.wakeups)
    }

    fn load_file(&mut self, inode: InodeId, log: &impl LoggedFiles) -> &mut FileLeases {
        (self.files.entry(inode)).or_insert_with(|| FileLeases::new(log.list_holders(inode)))
    }

    fn queue_events(&mut self, inode: InodeId, events: Events) {
        for (session, event) in events {
            let channel = self.channels.entry(session).or_default();
            channel.events.push_back((inode, event));
            self.wakeups.sessions.insert(session);
        }
    }

    /// Call it after each change of the leases or requests of `inode`.
    fn serve_file(&mut self, inode: InodeId, log: &impl LoggedFiles) {
        let Some(file) = self.files.get_mut(&inode) else {
            return;
        };
        let mut events = Events::new();
        file.serve_requests(log.get_size(inode), &mut events);
        self.wakeups.has_barriers |= file.has_barriers();
        if file.is_unused() {
            self.files.remove(&inode);
        }
        self.queue_events(inode, events);
    }

    /// Applies those messages of a live session that are new. It does not wake that session.
    pub fn apply_batch(&mut self, batch: MessageBatch, log: &impl LoggedFiles) {
        let session = batch.cursor.session;
        let channel = self.channels.entry(session).or_default();
        let Some(known_count) = (channel.message_count.checked_sub(batch.first_index))
            .filter(|_| batch.cursor.term == self.term)
        else {
            return;
        };
        let end_index = batch.first_index + batch.messages.len() as u64;
        channel.message_count = channel.message_count.max(end_index);
        let mut inodes = BTreeSet::new();
        for (inode, message) in batch.messages.into_iter().skip(known_count as usize) {
            if let LeaseMessage::ConfirmHandle { id } = message {
                let check = self.handle_checks.entry(id);
                check.and_modify(|handles| _ = handles.remove(&(inode, session)));
                continue;
            }
            self.load_file(inode, log).apply_message(session, message);
            inodes.insert(inode);
        }
        for inode in inodes {
            if let Some(is_added) = self.files[&inode].find_log_change(session) {
                self.changed_holders.insert((inode, session));
                self.wakeups.has_unlogged_holder |= is_added;
            }
            self.serve_file(inode, log);
        }
        self.wakeups.sessions.remove(&session);
    }

    /// Forgets the events before `cursor`, and returns the following ones, without attributes.
    pub fn list_events(&mut self, cursor: EventCursor) -> EventBatch {
        let channel = self.channels.entry(cursor.session).or_default();
        while cursor.term == self.term
            && channel.acknowledged_count < cursor.event_count
            && channel.events.pop_front().is_some()
        {
            channel.acknowledged_count += 1;
        }
        EventBatch {
            term: self.term,
            message_count: channel.message_count,
            first_index: channel.acknowledged_count,
            events: Vec::from_iter(channel.events.iter().take(MAX_BATCH_COUNT).cloned()),
            attributes: Vec::new(),
        }
    }

    /// Asks live sessions to confirm `handles`. Returns the id of the check.
    pub fn begin_handle_check(&mut self, handles: BTreeSet<(InodeId, SessionId)>) -> u64 {
        self.last_check_id += 1;
        let id = self.last_check_id;
        for &(inode, session) in &handles {
            self.queue_events(inode, vec![(session, LeaseEvent::CheckHandle { id })]);
        }
        self.handle_checks.insert(id, handles);
        id
    }

    pub fn list_unconfirmed_handles(&self, id: u64) -> Vec<(InodeId, SessionId)> {
        Vec::from_iter(self.handle_checks[&id].iter().copied())
    }

    pub fn end_handle_check(&mut self, id: u64) {
        self.handle_checks.remove(&id);
    }

    /// Returns the id of the barrier. Until its removal, no conflicting lease is granted.
    pub fn add_barrier(&mut self, inode: InodeId, barrier: Barrier, log: &impl LoggedFiles) -> u64 {
        self.last_barrier_id += 1;
        let id = self.last_barrier_id;
        self.load_file(inode, log).add_barrier(id, barrier);
        self.serve_file(inode, log);
        id
    }

    /// Whether no other session has a conflicting lease.
    pub fn is_barrier_ready(&self, inode: InodeId, id: u64) -> bool {
        self.files[&inode].is_barrier_ready(id)
    }

    pub fn remove_barrier(&mut self, inode: InodeId, id: u64, log: &impl LoggedFiles) {
        self.load_file(inode, log).remove_barrier(id);
        self.serve_file(inode, log);
    }

    /// Returns the changes to commit. The caller passes them to [`Self::finish_log_change`] before the next call.
    pub fn begin_log_change(&mut self) -> HolderChanges {
        let mut changes = HolderChanges::default();
        while changes.added.len() + changes.removed.len() < MAX_BATCH_COUNT
            && let Some((inode, session)) = self.changed_holders.pop_first()
        {
            let Some(file) = self.files.get_mut(&inode) else {
                continue;
            };
            match file.find_log_change(session) {
                Some(true) => changes.added.push((inode, session)),
                Some(false) => {
                    file.set_logged(session, false);
                    changes.removed.push((inode, session));
                }
                None => {}
            }
        }
        changes
    }

    pub fn finish_log_change(&mut self, changes: HolderChanges, log: &impl LoggedFiles) {
        let added = changes.added.into_iter().map(|holder| (holder, true));
        let removed = changes.removed.into_iter().map(|holder| (holder, false));
        let mut inodes = BTreeSet::new();
        for ((inode, session), is_added) in added.chain(removed) {
            let Some(file) = self.files.get_mut(&inode) else {
                continue;
            };
            if is_added {
                file.set_logged(session, true);
            } else if file.find_log_change(session) == Some(false) {
                file.remove_holder(session);
            }
            inodes.insert(inode);
        }
        for inode in inodes {
            self.serve_file(inode, log);
        }
    }

    /// Call it once the end of `sessions` has been applied.
    pub fn end_sessions(&mut self, sessions: &[SessionId], log: &impl LoggedFiles) {
        let mut inodes = BTreeSet::new();
        for (&inode, file) in &mut self.files {
            for &session in sessions {
                inodes.extend(file.remove_holder(session).then_some(inode));
            }
        }
        for session in sessions {
            self.channels.remove(session);
        }
        for inode in inodes {
            self.serve_file(inode, log);
        }
    }
}
