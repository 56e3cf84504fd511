//! The intents of the transactions that other shards coordinate, and the decisions of this shard's.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::{InodeId, ShardId};

use crate::state::context::Refusal;
use crate::transaction::{Step, TransactionId, Vote};

const MAX_INTENT_COUNT: usize = 16_384;
/// The key of `Step::LockTopology` in the intent index. No inode has this id.
const TOPOLOGY_KEY: InodeId = InodeId(0);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    pub steps: Vec<Step>,
    pub vote: Vote,
}

impl Intent {
    fn get_index_key(&self, step: &Step) -> InodeId {
        match step {
            Step::SetEntry { parent: inode, .. }
            | Step::TrashEntry { parent: inode, .. }
            | Step::RestoreLink { inode, .. }
            | Step::AdjustRestore(inode, _)
            | Step::AddLink(inode)
            | Step::RequireNonEmpty(inode)
            | Step::DropLink { inode, .. }
            | Step::MoveInode { inode, .. } => *inode,
            Step::CreateInode(template) | Step::CloneInode(template, _) => {
                InodeId::new(template.shard, self.vote.intent_sequence)
            }
            Step::LockTopology(_) => TOPOLOGY_KEY,
        }
    }
}

/// The state that a request reads, which decides the intents that it must wait for.
#[derive(Clone, Copy, Debug)]
pub enum ReadScope<'a> {
    /// One entry, and the existence of its directory.
    Entry(InodeId, &'a [u8]),
    /// An inode's existence, links and parent.
    Inode(InodeId),
    /// The same and, for a directory, all of its entries.
    InodeAndEntries(InodeId),
}

/// The participants and intent sequences of each committed transaction.
type Decisions = OrdMap<TransactionId, Vec<(ShardId, u64)>>;

#[derive(Clone, Default)]
pub struct IntentTable {
    intents: OrdMap<TransactionId, Arc<Intent>>,
    /// Derived: the inodes that the steps of `intents` refer to.
    intent_index: OrdSet<(InodeId, TransactionId)>,
    decisions: Decisions,
}

impl IntentTable {
    /// Whether an intent up to `max_sequence` has a step on `key` that satisfies `is_conflict`.
    fn has_intent(
        &self,
        key: InodeId,
        max_sequence: u64,
        is_conflict: impl Fn(TransactionId, &Step) -> bool,
    ) -> bool {
        if self.intent_index.is_empty() {
            return false;
        }
        let following = self.intent_index.range((key, TransactionId::default())..);
        following
            .take_while(|(indexed, _)| *indexed == key)
            .any(|(_, transaction)| {
                let intent = &self.intents[transaction];
                let mut steps = intent.steps.iter();
                intent.vote.intent_sequence <= max_sequence
                    && steps.any(|step| {
                        intent.get_index_key(step) == key && is_conflict(*transaction, step)
                    })
            })
    }

    /// Whether an intent with a sequence number up to `max_sequence` changes `scope`.
    pub fn is_blocked(&self, scope: ReadScope, max_sequence: u64) -> bool {
        let (ReadScope::Entry(key, _) | ReadScope::Inode(key) | ReadScope::InodeAndEntries(key)) =
            scope;
        self.has_intent(key, max_sequence, |_, step| match (scope, step) {
            (ReadScope::Entry(_, read_name), Step::SetEntry { name, .. }) => name == read_name,
            (ReadScope::Entry(..), Step::MoveInode { .. })
            | (_, Step::TrashEntry { .. })
            | (ReadScope::Inode(_), Step::SetEntry { .. }) => false,
            _ => true,
        })
    }

    pub fn has_intent_up_to(&self, max_sequence: u64) -> bool {
        self.intents
            .values()
            .any(|intent| intent.vote.intent_sequence <= max_sequence)
    }

    pub fn check_unblocked(&self, scope: ReadScope) -> Result<(), Refusal> {
        if self.is_blocked(scope, u64::MAX) {
            Err(Refusal::Blocked)
        } else {
            Ok(())
        }
    }

    pub fn insert_intent(&mut self, transaction: TransactionId, intent: Arc<Intent>) {
        for step in &intent.steps {
            self.intent_index
                .insert((intent.get_index_key(step), transaction));
        }
        self.intents.insert(transaction, intent);
    }

    pub fn find_vote(&self, transaction: TransactionId) -> Option<Vote> {
        Some(self.intents.get(&transaction)?.vote.clone())
    }

    /// Returns the regular file that the intent of `transaction` creates.
    pub fn find_prepared_file(&self, transaction: TransactionId) -> Option<InodeId> {
        let intent = self.intents.get(&transaction)?;
        let is_new_file =
            |step: &&Step| matches!(step, Step::CreateInode(new) if new.kind == FileKind::Regular);
        Some(intent.get_index_key(intent.steps.iter().find(is_new_file)?))
    }

    pub fn decisions(&self) -> &Decisions {
        &self.decisions
    }

    /// Returns the sequence number of the intent that was committed on `participant`, if any.
    pub fn find_decision(&self, transaction: TransactionId, participant: ShardId) -> Option<u64> {
        let votes = self.decisions.get(&transaction)?;
        Some(votes.iter().find(|(shard, _)| *shard == participant)?.1)
    }

    pub fn list_intents(&self) -> Vec<TransactionId> {
        self.intents.keys().copied().collect()
    }

    pub fn list_steps(&self) -> impl Iterator<Item = &Step> {
        self.intents.values().flat_map(|intent| &intent.steps)
    }

    pub fn is_full(&self) -> bool {
        self.intents.len() >= MAX_INTENT_COUNT
    }

    pub fn is_topology_locked(&self) -> bool {
        self.has_intent(TOPOLOGY_KEY, u64::MAX, |_, _| true)
    }

    /// Whether a transaction other than `reader` may set the parent of `directory`.
    pub fn is_parent_blocked(&self, directory: InodeId, reader: TransactionId) -> bool {
        self.has_intent(directory, u64::MAX, |transaction, step| {
            transaction != reader
                && matches!(
                    step,
                    Step::MoveInode {
                        new_parent: Some(_),
                        ..
                    } | Step::CreateInode(_)
                )
        })
    }

    /// Lists the inodes that the steps of the intents refer to.
    pub fn list_inodes(&self) -> impl Iterator<Item = InodeId> {
        self.intent_index.iter().map(|(inode, _)| *inode)
    }

    pub fn remove_intent(&mut self, transaction: TransactionId) -> Option<Arc<Intent>> {
        let intent = self.intents.remove(&transaction)?;
        for step in &intent.steps {
            self.intent_index
                .remove(&(intent.get_index_key(step), transaction));
        }
        Some(intent)
    }

    pub fn insert_decision(&mut self, transaction: TransactionId, votes: Vec<(ShardId, u64)>) {
        self.decisions.insert(transaction, votes);
    }

    pub fn remove_decision(&mut self, transaction: TransactionId) {
        self.decisions.remove(&transaction);
    }

    pub fn into_rows(self) -> (OrdMap<TransactionId, Arc<Intent>>, Decisions) {
        (self.intents, self.decisions)
    }

    #[cfg(test)]
    pub fn assert_same_derived_fields(&self, other: &Self) {
        assert_eq!(self.intent_index, other.intent_index);
    }
}
