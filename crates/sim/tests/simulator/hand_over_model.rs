//! An exhaustive model check of segment hand-over and sealing (I2, I3, I6).
//!
//! One segment has two columns of two blocks and up to three epochs. A sent request stays in the
//! network for ever, so it can arrive late, often or never. A writer may keep appending and
//! committing after it has released or lost its lease, and a leader may vanish during a hand-over.

use stateright::{Checker, Model, Property};

const COLUMN_COUNT: usize = 2;
const BLOCK_COUNT: usize = 2;
const EPOCH_COUNT: usize = 3;

/// Also identifies a lease's writer, and the content of its blocks.
type Epoch = usize;

#[derive(Clone, Copy, PartialEq)]
enum Check {
    DriveEpoch,
    WritePointer,
    ShardLease,
    DuplicateContent,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Leased,
    Pooled,
    Sealed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Column {
    epoch: Epoch,
    blocks: Vec<Epoch>,
    is_finished: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    first_block: usize,
    acknowledgements: [[bool; COLUMN_COUNT]; BLOCK_COUNT],
}

impl Writer {
    /// The end of the writer's consecutive blocks that all columns have acknowledged.
    fn get_durable_end(&self) -> usize {
        let is_pending = |block: &usize| self.acknowledgements[*block].contains(&false);
        (self.first_block..BLOCK_COUNT)
            .find(is_pending)
            .unwrap_or(BLOCK_COUNT)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct HandOver {
    expected_block_count: usize,
    acknowledgements: [bool; COLUMN_COUNT],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    phase: Phase,
    epoch: Epoch,
    /// The writer of each committed block.
    committed_blocks: Vec<Epoch>,
    sealed_block_count: Option<usize>,
    columns: [Column; COLUMN_COUNT],
    writers: [Option<Writer>; EPOCH_COUNT],
    /// The hand-over to epoch `index + 1`. Only the leader of the last one can still commit.
    hand_overs: Vec<HandOver>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Append {
        epoch: Epoch,
        column: usize,
        block: usize,
    },
    /// With `is_release`, the segment is also pooled.
    Commit {
        epoch: Epoch,
        end_block: usize,
        is_release: bool,
    },
    StartHandOver,
    DeliverHandOver {
        epoch: Epoch,
        column: usize,
    },
    CommitHandOver,
    /// A session expires, a hand-over fails, or the open-zone budget is exhausted.
    Seal,
    /// After sealing, or because the node restarts.
    FinishColumn(usize),
}

struct HandOverModel {
    removed_check: Option<Check>,
}

impl HandOverModel {
    fn require_condition(&self, check: Check, condition: bool) -> Option<()> {
        (condition || self.removed_check == Some(check)).then_some(())
    }
}

impl Model for HandOverModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.writers[0] = Some(Writer::default());
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (epoch, writer) in state.writers.iter().enumerate() {
            let Some(writer) = writer else { continue };
            for block in writer.first_block..BLOCK_COUNT {
                actions.extend((0..COLUMN_COUNT).map(|column| Action::Append {
                    epoch,
                    column,
                    block,
                }));
            }
            for end_block in writer.first_block..=writer.get_durable_end() {
                actions.extend([false, true].map(|is_release| Action::Commit {
                    epoch,
                    end_block,
                    is_release,
                }));
            }
        }
        for column in 0..COLUMN_COUNT {
            actions.extend(
                (1..=state.hand_overs.len()).map(|epoch| Action::DeliverHandOver { epoch, column }),
            );
            actions.push(Action::FinishColumn(column));
        }
        if state.phase == Phase::Pooled {
            actions.extend([Action::StartHandOver, Action::CommitHandOver]);
        }
        actions.push(Action::Seal);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Append {
                epoch,
                column: index,
                block,
            } => {
                let column =
                    Some(&mut state.columns[index]).filter(|column| !column.is_finished)?;
                self.require_condition(Check::DriveEpoch, column.epoch == epoch)?;
                if block == column.blocks.len() {
                    column.blocks.push(epoch);
                }
                self.require_condition(
                    Check::DuplicateContent,
                    *column.blocks.get(block)? == epoch,
                )?;
                state.writers[epoch].as_mut()?.acknowledgements[block][index] = true;
            }
            Action::Commit {
                epoch,
                end_block,
                is_release,
            } => {
                self.require_condition(
                    Check::ShardLease,
                    (state.phase, state.epoch) == (Phase::Leased, epoch),
                )?;
                let block_count = end_block.max(state.committed_blocks.len());
                state.committed_blocks.resize(block_count, epoch);
                if is_release && state.phase == Phase::Leased {
                    state.phase = Phase::Pooled;
                }
            }
            Action::StartHandOver => {
                (state.hand_overs.len() + 1 < EPOCH_COUNT).then_some(())?;
                let expected_block_count = state.committed_blocks.len();
                state.hand_overs.push(HandOver {
                    expected_block_count,
                    ..HandOver::default()
                });
            }
            Action::DeliverHandOver {
                epoch,
                column: index,
            } => {
                let column =
                    Some(&mut state.columns[index]).filter(|column| !column.is_finished)?;
                let hand_over = &mut state.hand_overs[epoch - 1];
                column.epoch = column.epoch.max(epoch);
                let is_at_end = self.require_condition(
                    Check::WritePointer,
                    column.blocks.len() == hand_over.expected_block_count,
                );
                hand_over.acknowledgements[index] |= column.epoch == epoch && is_at_end.is_some();
            }
            Action::CommitHandOver => {
                let epoch = state.hand_overs.len();
                let is_confirmed = !state.hand_overs.last()?.acknowledgements.contains(&false);
                (is_confirmed && epoch > state.epoch).then_some(())?;
                let first_block = state.committed_blocks.len();
                state.writers[epoch] = Some(Writer {
                    first_block,
                    ..Writer::default()
                });
                (state.phase, state.epoch) = (Phase::Leased, epoch);
            }
            Action::Seal => {
                state.phase = Phase::Sealed;
                state
                    .sealed_block_count
                    .get_or_insert(state.committed_blocks.len());
            }
            Action::FinishColumn(index) => state.columns[index].is_finished = true,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("committed blocks are codewords", |_, state: &State| {
                state
                    .columns
                    .iter()
                    .all(|column| column.blocks.starts_with(&state.committed_blocks))
            }),
            Property::always("a lease is exclusive", |_, state: &State| {
                let mut tails = state
                    .columns
                    .iter()
                    .flat_map(|column| column.blocks.iter().skip(state.committed_blocks.len()));
                state.phase != Phase::Leased || tails.all(|epoch| *epoch == state.epoch)
            }),
            Property::always("a sealed length is final", |_, state: &State| {
                state
                    .sealed_block_count
                    .is_none_or(|count| count == state.committed_blocks.len())
            }),
            Property::sometimes(
                "writers of the first and last epoch both commit",
                |_, state: &State| state.committed_blocks == [0, EPOCH_COUNT - 1],
            ),
        ]
    }
}

fn check_model(removed_check: Option<Check>) -> impl Checker<HandOverModel> {
    HandOverModel { removed_check }.checker().spawn_bfs().join()
}

#[test]
fn hand_over_and_sealing_keep_all_invariants() {
    let checker = check_model(None);
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn model_check_finds_each_removed_check() {
    for (check, property) in [
        (Check::DriveEpoch, "a lease is exclusive"),
        (Check::WritePointer, "a lease is exclusive"),
        (Check::ShardLease, "a sealed length is final"),
    ] {
        check_model(Some(check)).assert_any_discovery(property);
    }
}

/// The comparison of a duplicate's content is a second guard behind the epoch and the pointer.
#[test]
fn fences_suffice_without_comparing_duplicates() {
    check_model(Some(Check::DuplicateContent)).assert_properties();
}
