//! Interleaves namespace operations on three shards step by step, and compares them with a model.
//!
//! Any message may be repeated at any later time, a coordinator may crash between any two steps,
//! and a shard may restart from a snapshot. After every step, each entry that no intent covers must
//! equal the model, which changes atomically at the decision (P2).

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::file::{CreateLink, RenameEntry, RenameMode};

use super::namespace_model::NamespaceModel;
use super::*;
use crate::state::context::check_condition;
use crate::transaction::{FinishTransaction, PrepareTransaction, Step};

const SHARD_COUNT: u16 = 3;
const NAMES: [&str; 3] = ["a", "b", "a name that is too long to be stored inline"];

/// A change, and the participants that it has yet to prepare.
type Attempt = (Box<NamespaceChange>, BTreeMap<ShardId, Vec<Step>>);

struct Request {
    shard: ShardId,
    id: RequestId,
    operation: Operation,
    attempt: Option<Attempt>,
}

struct Simulation {
    generator: ChaCha8Rng,
    shards: Vec<TestShard>,
    model: NamespaceModel,
    requests: Vec<Request>,
    max_request_count: usize,
    /// Recent actions, any of which may be delivered again.
    sent_actions: Vec<(ShardId, Action)>,
    last_transaction_sequence: u64,
    committed_transaction_count: usize,
}

impl Simulation {
    fn get_state(&self, shard: ShardId) -> &ShardState {
        &self.shards[usize::from(shard.0)].state
    }

    fn send_action(&mut self, shard: ShardId, action: Action) -> Result<Applied, Refusal> {
        self.sent_actions.push((shard, action.clone()));
        self.shards[usize::from(shard.0)].apply(action)
    }

    fn choose_inode(&mut self, is_directory: bool) -> InodeId {
        let targets = self
            .model
            .entries
            .values()
            .filter(|target| (target.kind == FileKind::Directory) == is_directory);
        let inodes: Vec<_> = targets
            .map(|target| target.inode)
            .chain(is_directory.then_some(InodeId::ROOT))
            .collect();
        // A few inodes get most operations, so that transactions conflict.
        *inodes[..inodes.len().min(6)]
            .choose(&mut self.generator)
            .unwrap_or(&InodeId(999_999))
    }

    fn start_request(&mut self) {
        let [parent, target_parent] = [(); 2].map(|()| self.choose_inode(true));
        let [name, target_name] = [(); 2].map(|()| *NAMES.choose(&mut self.generator).unwrap());
        let operation = match self.generator.random_range(0..10) {
            0..3 => {
                let kinds = [
                    FileKind::Directory,
                    FileKind::Directory,
                    FileKind::Regular,
                    FileKind::Symlink,
                ];
                let mut request =
                    build_create(parent, name, *kinds.choose(&mut self.generator).unwrap());
                request.inode_shard = Some(ShardId(self.generator.random_range(0..SHARD_COUNT)));
                Operation::Create(request)
            }
            3 => Operation::Link(CreateLink {
                parent,
                name: name.into(),
                inode: self.choose_inode(false),
            }),
            4..6 => Operation::Remove(RemoveEntry {
                parent,
                name: name.into(),
                is_directory: self.generator.random(),
            }),
            _ => Operation::Rename(RenameEntry {
                source_parent: parent,
                source_name: name.into(),
                target_parent,
                target_name: target_name.into(),
                mode: *[
                    RenameMode::Replace,
                    RenameMode::NoReplace,
                    RenameMode::Exchange,
                ]
                .choose(&mut self.generator)
                .unwrap(),
            }),
        };
        let shard = parent.shard();
        let id = self.shards[usize::from(shard.0)].create_request_id();
        self.requests.push(Request {
            shard,
            id,
            operation,
            attempt: None,
        });
    }

    fn plan_attempt(&mut self, request: &mut Request) -> Result<(), Refusal> {
        let coordinator = &self.shards[usize::from(request.shard.0)];
        let mut change = coordinator.build_change(request.operation.clone());
        if let Operation::Rename(rename) = &request.operation
            && let Some(source) = coordinator
                .state
                .read_entry(rename.source_parent, &rename.source_name)?
        {
            let target = self
                .get_state(rename.target_parent.shard())
                .read_entry(rename.target_parent, &rename.target_name)?;
            change.observed_entries = Some((source, target));
        }
        let plan = coordinator.state.plan_operation(&change)?;
        let sequence = self.last_transaction_sequence + 1;
        change.transaction = TransactionId {
            coordinator: request.shard,
            term: coordinator.term,
            sequence,
        };
        change.expired_leases = plan.lease_keys;
        self.last_transaction_sequence = sequence;
        request.attempt = Some((change, plan.prepared_steps));
        Ok(())
    }

    fn check_no_loop(&self, change: &NamespaceChange) -> Result<(), Refusal> {
        for step in change
            .participants
            .iter()
            .flat_map(|participant| &participant.steps)
        {
            let Step::LockTopology(moves) = step else {
                continue;
            };
            for &(directory, mut ancestor) in moves {
                while ancestor != InodeId::ROOT {
                    check_condition(ancestor != directory, FileError::InvalidArgument)?;
                    ancestor = self
                        .get_state(ancestor.shard())
                        .read_parent(ancestor, change.transaction)?;
                }
            }
        }
        Ok(())
    }

    /// Runs the next step of `request`, and returns its result after the last.
    fn run_step(&mut self, request: &mut Request) -> Result<Option<RequestResult>, Refusal> {
        let Some((change, unprepared)) = &mut request.attempt else {
            return self.plan_attempt(request).map(|()| None);
        };
        let is_ascending = self.generator.random();
        if let Some((shard, steps)) = if is_ascending {
            unprepared.pop_first()
        } else {
            unprepared.pop_last()
        } {
            let prepare = PrepareTransaction {
                shard,
                transaction: change.transaction,
                mount_id: 1,
                steps: steps.clone(),
            };
            let Applied::Prepared(vote) = self.send_action(shard, Action::Prepare(prepare))? else {
                panic!("a prepare must yield a vote");
            };
            change.participants.push(Participant { shard, steps, vote });
            change
                .participants
                .sort_by_key(|participant| participant.shard);
            return Ok(None);
        }
        self.check_no_loop(change)?;
        let response = self.shards[usize::from(request.shard.0)].apply(Action::Mutate(
            request.id,
            Change::Namespace(change.clone()),
        ));
        let Applied::Recorded(result) = response? else {
            panic!("a change must yield a result")
        };
        self.sent_actions.push((
            request.shard,
            Action::Mutate(request.id, Change::Namespace(change.clone())),
        ));
        self.committed_transaction_count +=
            usize::from(result.response.is_ok() && !change.participants.is_empty());
        Ok(Some(result))
    }

    fn advance_request(&mut self, index: usize) {
        let mut request = self.requests.swap_remove(index);
        let error = match self.run_step(&mut request) {
            Ok(None) => return self.requests.push(request),
            Err(Refusal::Failed(error)) => error,
            Err(_) => {
                return self.requests.push(Request {
                    attempt: None,
                    ..request
                });
            }
            Ok(Some(RequestResult {
                response: Err(error),
                ..
            })) => *error,
            Ok(Some(result)) => {
                assert_eq!(
                    self.model.list_errors(&request.operation),
                    [],
                    "{:?}",
                    request.operation
                );
                return self.model.apply_operation(&request.operation, result);
            }
        };
        // With concurrent requests, a failure may stem from any state since the request began.
        let expected = self.model.list_errors(&request.operation);
        let Error::File(error) = error else {
            panic!("{:?} failed with {error}", request.operation)
        };
        assert!(
            self.max_request_count > 1 || expected.contains(&error),
            "{:?}: {error:?}, expected {expected:?}",
            request.operation
        );
    }

    /// Finishes the intents of `shard` whose transactions are no longer undecided.
    fn resolve_intents(&mut self, shard: ShardId) {
        for transaction in self.get_state(shard).intents.list_intents() {
            let mut attempts = self
                .requests
                .iter()
                .filter_map(|request| request.attempt.as_ref());
            if !attempts.any(|(change, _)| change.transaction == transaction) {
                let committed_sequence = self
                    .get_state(transaction.coordinator)
                    .intents
                    .find_decision(transaction, shard);
                self.send_action(
                    shard,
                    Action::Finish(FinishTransaction {
                        shard,
                        transaction,
                        committed_sequence,
                    }),
                )
                .unwrap();
            }
        }
    }

    fn collect_garbage(&mut self, shard: ShardId) {
        let is_applied = |transaction, votes: &[(ShardId, u64)]| {
            votes.iter().all(|(participant, _)| {
                self.get_state(*participant)
                    .intents
                    .find_vote(transaction)
                    .is_none()
            })
        };
        let decisions = self.get_state(shard).intents.decisions().iter();
        let decisions = decisions
            .filter(|(id, votes)| is_applied(**id, votes))
            .map(|(id, _)| *id)
            .collect();
        let orphans = self.get_state(shard).orphans().iter().copied().collect();
        self.send_action(
            shard,
            Action::CollectGarbage(Garbage {
                orphans,
                decisions,
                ..Garbage::default()
            }),
        )
        .unwrap();
    }

    fn crash_leader(&mut self, shard: ShardId) {
        let test_shard = &mut self.shards[usize::from(shard.0)];
        test_shard.term += 1;
        test_shard.check_invariants();
        test_shard.restore_from_snapshot();
        for request in self
            .requests
            .iter_mut()
            .filter(|request| request.shard == shard)
        {
            request.attempt = None;
        }
    }

    fn run_random_event(&mut self) {
        let shard = ShardId(self.generator.random_range(0..SHARD_COUNT));
        match self.generator.random_range(0..100) {
            0 => self.crash_leader(shard),
            1..5 => self.collect_garbage(shard),
            5..12 => {
                let recent = &self.sent_actions[self.sent_actions.len().saturating_sub(30)..];
                if let Some((shard, action)) = recent.choose(&mut self.generator).cloned() {
                    let _ = self.shards[usize::from(shard.0)].apply(action);
                }
            }
            12..35 => self.resolve_intents(shard),
            _ if self.requests.len() < self.max_request_count => self.start_request(),
            _ => {
                let index = self.generator.random_range(0..self.requests.len());
                self.advance_request(index);
            }
        }
    }

    fn check_visible_entries(&self) {
        let directories = self
            .model
            .entries
            .values()
            .filter(|target| target.kind == FileKind::Directory);
        for parent in directories
            .map(|target| target.inode)
            .chain([InodeId::ROOT])
        {
            let state = self.get_state(parent.shard());
            for name in NAMES.map(Bytes::from) {
                if !state
                    .intents
                    .is_blocked(ReadScope::Entry(parent, &name), u64::MAX)
                {
                    assert_eq!(
                        state.find_entry(parent, &name),
                        Ok(self.model.find_entry(parent, &name))
                    );
                }
            }
        }
    }

    /// Checks that recovery leaves exactly the model's inodes, with its links and parents.
    fn check_recovered_state(&mut self) {
        self.requests.clear();
        for phase in [Self::resolve_intents, Self::collect_garbage] {
            (0..SHARD_COUNT).for_each(|shard| phase(self, ShardId(shard)));
        }
        self.check_visible_entries();
        for shard in &self.shards {
            shard.check_invariants();
            assert!(
                shard.state.intents.list_intents().is_empty()
                    && shard.state.intents.decisions().is_empty()
            );
            for (id, inode) in shard
                .state
                .inodes
                .list_records()
                .filter(|(id, _)| *id > InodeId::ROOT)
            {
                let links = self.model.list_links(*id);
                match shard.state.directories.directories().get(id) {
                    Some(directory) => assert_eq!(links, [(directory.parent, FileKind::Directory)]),
                    None => assert_eq!(links.len(), inode.link_count as usize),
                }
            }
        }
        for target in self.model.entries.values() {
            assert_eq!(
                self.get_state(target.inode.shard())
                    .inodes
                    .get_attributes(target.inode)
                    .unwrap()
                    .kind,
                target.kind
            );
        }
    }
}

#[test]
fn interleaved_transactions_match_model_despite_crashes_and_duplicates() {
    let mut committed_transaction_count = 0;
    for seed in 0..150 {
        println!("seed {seed}");
        let mut simulation = Simulation {
            generator: ChaCha8Rng::seed_from_u64(seed),
            shards: (0..SHARD_COUNT)
                .map(|shard| TestShard::new(ShardId(shard)))
                .collect(),
            model: NamespaceModel::default(),
            requests: Vec::new(),
            max_request_count: [1, 3, 8][seed as usize % 3],
            sent_actions: Vec::new(),
            last_transaction_sequence: 0,
            committed_transaction_count: 0,
        };
        for _ in 0..2500 {
            simulation.run_random_event();
            simulation.check_visible_entries();
        }
        simulation.check_recovered_state();
        committed_transaction_count += simulation.committed_transaction_count;
    }
    assert!(
        committed_transaction_count > 3000,
        "only {committed_transaction_count} transactions committed"
    );
}
