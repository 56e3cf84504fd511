//! An exact best-first search for a linearization.
//!
//! Operations of one client are ordered by its clock, and those of different clients only if they
//! are further apart than the clock skew. That is a partial order but not an interval order, which
//! the usual libraries require.
//!
//! Three reductions discard only nodes that cannot succeed unless a retained node does:
//! - a read-only step is taken as soon as it is possible;
//! - steps with an unknown outcome and equal arguments are interchangeable, so they are counted;
//! - a node is dropped if an otherwise equal node has used no more of any of those.

use std::collections::BinaryHeap;
use std::rc::Rc;

use rustc_hash::FxHashMap;

use super::model::{Names, Step};
use crate::history::Time;

/// The search backtracks over this many steps before it uses a step with an unknown outcome. This
/// affects only its speed.
const UNKNOWN_STEP_PENALTY: i64 = 64;

/// A time is the first completion that the search could not get past.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    Linearizable,
    NotLinearizable(Time),
    LimitExceeded(Time),
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    /// The number of steps taken from each chain.
    positions: Rc<[u32]>,
    names_index: usize,
    /// The number of steps taken from each class.
    used_counts: Rc<[u32]>,
}

/// The `used_counts` of the visited nodes, by their other fields.
type VisitedNodes = FxHashMap<(Rc<[u32]>, usize), Vec<Rc<[u32]>>>;

#[derive(Default)]
struct Search<'a> {
    clock_skew: Time,
    /// The steps with a known outcome. Each step of a chain precedes the next on the same client.
    chains: Vec<Vec<&'a Step<'a>>>,
    /// The steps with an unknown outcome, grouped by their arguments.
    classes: Vec<Vec<&'a Step<'a>>>,
    names: Vec<Rc<Names>>,
    names_indexes: FxHashMap<Rc<Names>, usize>,
    visited: VisitedNodes,
    /// Ordered by progress, and then by the time of insertion.
    queue: BinaryHeap<(i64, usize, Node)>,
    node_count: usize,
}

fn increment_count(counts: &[u32], index: usize) -> Rc<[u32]> {
    let add_one = |(other_index, count)| count + u32::from(other_index == index);
    counts.iter().copied().enumerate().map(add_one).collect()
}

fn sum_counts(counts: &[u32]) -> i64 {
    counts.iter().copied().map(i64::from).sum()
}

impl<'a> Search<'a> {
    fn add_step(&mut self, step: &'a Step<'a>) {
        let is_known = step.outcome.is_some();
        let lists = if is_known {
            &mut self.chains
        } else {
            &mut self.classes
        };
        let list = lists.iter_mut().find(|list| {
            let last = list[list.len() - 1];
            if is_known {
                last.operation.get_client() == step.operation.get_client()
                    && last
                        .operation
                        .happens_before(step.operation, self.clock_skew)
            } else {
                last.operation.path == step.operation.path && last.action == step.action
            }
        });
        match list {
            Some(list) => list.push(step),
            None => lists.push(vec![step]),
        }
    }

    fn add_node(&mut self, positions: Rc<[u32]>, names: Names, used_counts: Rc<[u32]>) {
        let names_index = *(self.names_indexes.entry(Rc::new(names))).or_insert_with_key(|names| {
            self.names.push(names.clone());
            self.names.len() - 1
        });
        let visited_counts = (self.visited.entry((positions.clone(), names_index))).or_default();
        let is_dominated = visited_counts.iter().any(|counts| {
            (counts.iter().zip(&*used_counts)).all(|(visited, used)| visited <= used)
        });
        if is_dominated {
            return;
        }
        visited_counts.push(used_counts.clone());
        let progress = sum_counts(&positions) - UNKNOWN_STEP_PENALTY * sum_counts(&used_counts);
        let node = Node {
            positions,
            names_index,
            used_counts,
        };
        self.node_count += 1;
        self.queue.push((progress, self.node_count, node));
    }

    /// Returns the next step of each unfinished chain with the chain's index, by completion time.
    fn list_next_steps(&self, node: &Node) -> Vec<(usize, &'a Step<'a>)> {
        let mut steps: Vec<_> = (self.chains.iter().zip(&*node.positions).enumerate())
            .filter_map(|(index, (chain, &position))| Some((index, *chain.get(position as usize)?)))
            .collect();
        steps.sort_by_key(|(_, step)| step.operation.end_time);
        steps
    }

    fn expand_node(&mut self, node: &Node, next_steps: &[(usize, &'a Step<'a>)]) {
        let (names, clock_skew) = (self.names[node.names_index].clone(), self.clock_skew);
        let is_enabled = |step: &Step| {
            !(next_steps.iter())
                .any(|(_, next)| next.operation.happens_before(step.operation, clock_skew))
        };
        let mut successors = Vec::new();
        for &(chain_index, step) in next_steps.iter().filter(|(_, step)| is_enabled(step)) {
            if let Some(next_names) = step.find_successor(&names) {
                let positions = increment_count(&node.positions, chain_index);
                if step.is_read_only() {
                    return self.add_node(positions, next_names, node.used_counts.clone());
                }
                successors.push((positions, next_names, node.used_counts.clone()));
            }
        }
        for (class_index, class) in self.classes.iter().enumerate() {
            let used_count = node.used_counts[class_index] as usize;
            if (class.iter().filter(|step| is_enabled(step)).nth(used_count)).is_some()
                && let Some(next_names) = class[used_count].find_successor(&names)
            {
                let used_counts = increment_count(&node.used_counts, class_index);
                successors.push((node.positions.clone(), next_names, used_counts));
            }
        }
        for (positions, names, used_counts) in successors.into_iter().rev() {
            self.add_node(positions, names, used_counts);
        }
    }
}

/// `steps` are sorted by the time of their invocation.
pub fn search_linearization(steps: &[Step], clock_skew: Time, max_node_count: usize) -> Verdict {
    let mut search = Search {
        clock_skew,
        ..Search::default()
    };
    steps.iter().for_each(|step| search.add_step(step));
    let positions = vec![0; search.chains.len()].into();
    let used_counts = vec![0; search.classes.len()].into();
    search.add_node(positions, Names::new(), used_counts);
    let mut reached_time = Time::MIN;
    while let Some((_, _, node)) = search.queue.pop() {
        let next_steps = search.list_next_steps(&node);
        let Some((_, first_step)) = next_steps.first() else {
            return Verdict::Linearizable;
        };
        reached_time = reached_time.max(first_step.operation.end_time);
        if search.node_count > max_node_count {
            return Verdict::LimitExceeded(reached_time);
        }
        search.expand_node(&node, &next_steps);
    }
    Verdict::NotLinearizable(reached_time)
}
