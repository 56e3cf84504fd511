//! An exhaustive model check of stripe grants, fences and sealing (I2, I3, I6).
//!
//! One segment has two columns of two blocks and up to three epochs. Under each epoch, every free block
//! is granted to another writer. A sent request stays in the network for ever, so it can arrive late,
//! often or never. The leaders and writers of earlier epochs keep running.

use stateright::{Checker, Model, Property};

const COLUMN_COUNT: usize = 2;
const BLOCK_COUNT: usize = 2;
const EPOCH_COUNT: usize = 3;

/// Also identifies the content of a block.
type Epoch = usize;

#[derive(Clone, Copy, PartialEq)]
enum Check {
    DriveEpoch,
    EqualLengths,
    OpenSegment,
    DuplicateContent,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Column {
    epoch: Epoch,
    blocks: Vec<Epoch>,
    is_finished: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct EpochState {
    /// Each column's reply to the fence.
    fenced_lengths: [Option<usize>; COLUMN_COUNT],
    acknowledgements: [[bool; COLUMN_COUNT]; BLOCK_COUNT],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The content that extents expect in each block.
    committed_blocks: [Option<Epoch>; BLOCK_COUNT],
    sealed_block_count: Option<usize>,
    columns: [Column; COLUMN_COUNT],
    epochs: [EpochState; EPOCH_COUNT],
}

impl State {
    fn get_committed_length(&self) -> usize {
        self.committed_blocks
            .iter()
            .rposition(Option::is_some)
            .map_or(0, |block| block + 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Append {
        epoch: Epoch,
        column: usize,
        block: usize,
    },
    Commit {
        epoch: Epoch,
        block: usize,
    },
    Fence {
        epoch: Epoch,
        column: usize,
    },
    Seal,
    /// After sealing, or because the node restarts.
    FinishColumn(usize),
}

struct FenceModel {
    removed_check: Option<Check>,
}

impl FenceModel {
    fn require_condition(&self, check: Check, condition: bool) -> Option<()> {
        (condition || self.removed_check == Some(check)).then_some(())
    }

    /// Returns `None` while the epoch's leader grants nothing.
    fn find_first_block(&self, epoch: &EpochState) -> Option<usize> {
        let [first, second] = epoch.fenced_lengths;
        self.require_condition(Check::EqualLengths, first? == second?)?;
        first.min(second)
    }
}

impl Model for FenceModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.epochs[0].fenced_lengths = [Some(0); COLUMN_COUNT];
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (epoch, epoch_state) in state.epochs.iter().enumerate() {
            for block in self.find_first_block(epoch_state).unwrap_or(BLOCK_COUNT)..BLOCK_COUNT {
                actions.extend((0..COLUMN_COUNT).map(|column| Action::Append {
                    epoch,
                    column,
                    block,
                }));
                actions.push(Action::Commit { epoch, block });
            }
            actions.extend((0..COLUMN_COUNT).map(|column| Action::Fence { epoch, column }));
        }
        actions.extend((0..COLUMN_COUNT).map(Action::FinishColumn));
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
                state.epochs[epoch].acknowledgements[block][index] = true;
            }
            Action::Commit { epoch, block } => {
                (!state.epochs[epoch].acknowledgements[block].contains(&false)).then_some(())?;
                self.require_condition(Check::OpenSegment, state.sealed_block_count.is_none())?;
                state.committed_blocks[block] = Some(epoch);
            }
            Action::Fence {
                epoch,
                column: index,
            } => {
                let column = Some(&mut state.columns[index])
                    .filter(|column| !column.is_finished && column.epoch <= epoch)?;
                column.epoch = epoch;
                state.epochs[epoch].fenced_lengths[index].get_or_insert(column.blocks.len());
            }
            Action::Seal => {
                let block_count = state.get_committed_length();
                state.sealed_block_count.get_or_insert(block_count);
            }
            Action::FinishColumn(index) => state.columns[index].is_finished = true,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("committed blocks are codewords", |_, state: &State| {
                let get_blocks = |column: usize| {
                    state.columns[column]
                        .blocks
                        .get(..state.get_committed_length())
                };
                get_blocks(0).is_some() && get_blocks(0) == get_blocks(1)
            }),
            Property::always(
                "extents refer to their writer's content",
                |_, state: &State| {
                    let mut blocks = state.committed_blocks.iter().zip(&state.columns[0].blocks);
                    blocks.all(|(expected, actual)| expected.is_none_or(|epoch| epoch == *actual))
                },
            ),
            Property::always("a sealed length is final", |_, state: &State| {
                state
                    .sealed_block_count
                    .is_none_or(|count| count == state.get_committed_length())
            }),
            Property::sometimes(
                "writers of the first and last epoch both commit",
                |_, state: &State| state.committed_blocks == [Some(0), Some(EPOCH_COUNT - 1)],
            ),
        ]
    }
}

fn check_model(removed_check: Option<Check>) -> impl Checker<FenceModel> {
    FenceModel { removed_check }.checker().spawn_bfs().join()
}

#[test]
fn grants_fences_and_sealing_keep_all_invariants() {
    let checker = check_model(None);
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn model_check_finds_each_removed_check() {
    for (check, property) in [
        (Check::DriveEpoch, "committed blocks are codewords"),
        (Check::EqualLengths, "committed blocks are codewords"),
        (Check::OpenSegment, "a sealed length is final"),
    ] {
        check_model(Some(check)).assert_any_discovery(property);
    }
}

/// The comparison of a duplicate's content is a second guard behind the epoch and the lengths.
#[test]
fn fences_suffice_without_comparing_duplicates() {
    check_model(Some(Check::DuplicateContent)).assert_properties();
}
