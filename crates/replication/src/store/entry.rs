//! The in-memory form of a log entry.
//!
//! A shard's log has millions of small entries, so their overhead counts toward T8. An [`Entry`] has
//! room for a membership, and its command has a reference count and spare capacity.

use bytes::Bytes;
use openraft::EntryPayload;

use crate::types::{
    ENTRY_OVERHEAD_BYTES, EncodedCommand, Entry, create_log_id, get_entry_size_bytes,
};

/// A command up to this size is copied by each read. A larger one is shared.
const MAX_COPIED_COMMAND_BYTES: usize = 1 << 10;

enum Content {
    SmallCommand(Box<[u8]>),
    Other(Box<Entry>),
}

/// An [`Entry`] without its index, which is the map's key.
pub struct StoredEntry {
    pub term: u64,
    /// Number of the batch that holds the latest copy.
    pub batch: u64,
    content: Content,
}

const _: () = assert!(size_of::<StoredEntry>() == 32);

impl StoredEntry {
    pub fn new(entry: Entry, batch: u64) -> Self {
        Self {
            term: entry.log_id.leader_id.term,
            batch,
            content: match &entry.payload {
                EntryPayload::Normal(command) if command.0.len() <= MAX_COPIED_COMMAND_BYTES => {
                    Content::SmallCommand(command.0[..].into())
                }
                _ => Content::Other(Box::new(entry)),
            },
        }
    }

    pub fn to_entry(&self, index: u64) -> Entry {
        match &self.content {
            Content::SmallCommand(command) => Entry {
                log_id: create_log_id(self.term, index),
                payload: EntryPayload::Normal(EncodedCommand(Bytes::copy_from_slice(command))),
            },
            Content::Other(entry) => (**entry).clone(),
        }
    }

    /// Returns [`get_entry_size_bytes`] of the entry.
    pub fn get_size_bytes(&self) -> u64 {
        match &self.content {
            Content::SmallCommand(command) => ENTRY_OVERHEAD_BYTES + command.len() as u64,
            Content::Other(entry) => get_entry_size_bytes(entry),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Member, create_membership};

    #[test]
    fn stored_entry_preserves_log_id_payload_and_size() {
        let commands = [0, 1, MAX_COPIED_COMMAND_BYTES, MAX_COPIED_COMMAND_BYTES + 1]
            .map(|length| EntryPayload::Normal(EncodedCommand(vec![7; length].into())));
        let membership = EntryPayload::Membership(create_membership(&[Member::default()]));
        for payload in commands
            .into_iter()
            .chain([EntryPayload::Blank, membership])
        {
            let log_id = create_log_id(3, 9);
            let expected = Entry { log_id, payload };
            let stored = StoredEntry::new(expected.clone(), 5);
            assert_eq!(stored.to_entry(9), expected);
            assert_eq!(stored.get_size_bytes(), get_entry_size_bytes(&expected));
        }
    }
}
