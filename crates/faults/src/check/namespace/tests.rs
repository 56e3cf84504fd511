//! Compares the search with an enumeration of all orders, and bounds its size under clock skew.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::model::Names;
use super::*;
use crate::history::RenameMode;

struct Shape {
    client_count: usize,
    mounts_per_client: usize,
    operation_count: usize,
    path_count: usize,
    clock_skew: Time,
    failure_probability: f64,
}

/// Executes a random operation on `inodes`, without the checker's model.
fn execute_random_action(
    random: &mut ChaCha8Rng,
    inodes: &mut BTreeMap<String, u64>,
    [path, target]: [&String; 2],
    new_number: u64,
) -> (NameAction, Outcome) {
    let (source_inode, target_inode) = (inodes.get(path).copied(), inodes.get(target).copied());
    let mode = match (random.random_range(0..13), source_inode) {
        (0..3, Some(_)) => return (NameAction::Create, Outcome::Exists),
        (0..3, None) => {
            inodes.insert(path.clone(), new_number);
            return (NameAction::Create, Outcome::Number(new_number));
        }
        (3..5, _) => {
            let outcome = (inodes.remove(path)).map_or(Outcome::NotFound, |_| Outcome::Done);
            return (NameAction::Unlink, outcome);
        }
        (5..9, inode) => {
            return (
                NameAction::Open,
                inode.map_or(Outcome::NotFound, Outcome::Number),
            );
        }
        (9..11, _) => RenameMode::Replace,
        (11, _) => RenameMode::NoReplace,
        _ => RenameMode::Exchange,
    };
    let outcome = match (source_inode, target_inode, mode) {
        (None, ..) | (_, None, RenameMode::Exchange) => Outcome::NotFound,
        (_, Some(_), RenameMode::NoReplace) => Outcome::Exists,
        (Some(source_inode), ..) => {
            inodes.remove(path);
            inodes.insert(target.clone(), source_inode);
            let exchanged = target_inode.filter(|_| mode == RenameMode::Exchange);
            inodes.extend(exchanged.map(|inode| (path.clone(), inode)));
            Outcome::Done
        }
    };
    let target = target.clone();
    (NameAction::Rename { target, mode }, outcome)
}

/// Returns a linearizable history. Each mount starts an operation about every 20 ms.
fn generate_history(random: &mut ChaCha8Rng, shape: &Shape) -> Vec<Operation> {
    let paths: Vec<_> = (0..shape.path_count)
        .map(|index| index.to_string())
        .collect();
    let offsets: Vec<_> = (0..shape.client_count)
        .map(|_| random.random_range(0..=shape.clock_skew))
        .collect();
    // The next invocation of each mount, after the time at which it takes effect.
    let mut schedule = vec![(0, 0); shape.client_count * shape.mounts_per_client];
    let mut inodes = BTreeMap::new();
    let mut operations = Vec::new();
    for number in 0..shape.operation_count as u64 {
        let mount = (0..schedule.len())
            .min_by_key(|&mount| schedule[mount])
            .unwrap();
        let (effect_time, start_time) = schedule[mount];
        let end_time = effect_time + random.random_range(0..10_000);
        let next_time = end_time + random.random_range(1..20_000);
        schedule[mount] = (next_time + random.random_range(0..10_000), next_time);
        let chosen: Vec<_> = paths.choose_multiple(random, 2).collect();
        let previous_inodes = inodes.clone();
        let (action, mut outcome) =
            execute_random_action(random, &mut inodes, [chosen[0], chosen[1]], number);
        if action != NameAction::Open && random.random_bool(shape.failure_probability) {
            outcome = Outcome::Failed(5);
            if random.random() {
                inodes = previous_inodes;
            }
        }
        let client = mount / shape.mounts_per_client;
        operations.push(Operation {
            mount: format!("{client}.{mount}"),
            path: chosen[0].clone(),
            action: Action::Name {
                group: String::new(),
                action,
            },
            outcome,
            start_time: start_time + offsets[client],
            end_time: end_time + offsets[client] + shape.clock_skew,
            calls: Vec::new(),
        });
    }
    operations.sort_by_key(|operation| operation.start_time);
    operations
}

fn has_linearization(steps: &[&Step], names: &Names, clock_skew: Time) -> bool {
    steps.iter().all(|step| step.outcome.is_none())
        || steps.iter().enumerate().any(|(index, step)| {
            let others = [&steps[..index], &steps[index + 1..]].concat();
            !(others.iter()).any(|other| other.operation.happens_before(step.operation, clock_skew))
                && (step.find_successor(names).iter())
                    .any(|names| has_linearization(&others, names, clock_skew))
        })
}

fn create_all_steps(operations: &[Operation]) -> Vec<Step<'_>> {
    create_steps(&operations.iter().collect::<Vec<_>>())
}

#[test]
fn search_agrees_with_an_enumeration_of_all_orders() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut verdict_counts = [0; 2];
    for _ in 0..5000 {
        let shape = Shape {
            client_count: random.random_range(1..4),
            mounts_per_client: random.random_range(1..3),
            operation_count: 10,
            path_count: 2,
            clock_skew: random.random_range(0..30_000),
            failure_probability: 0.25,
        };
        let mut operations = generate_history(&mut random, &shape);
        for _ in 0..3 {
            let index = random.random_range(0..operations.len());
            operations[index].path = random.random_range(0..2).to_string();
        }
        let steps = create_all_steps(&operations);
        let all_steps: Vec<_> = steps.iter().collect();
        let expected = has_linearization(&all_steps, &Names::new(), shape.clock_skew);
        let verdict = search_linearization(&steps, shape.clock_skew, usize::MAX);
        assert_eq!(
            verdict == Verdict::Linearizable,
            expected,
            "{operations:#?}"
        );
        verdict_counts[usize::from(expected)] += 1;
    }
    assert!(
        verdict_counts.iter().all(|&count| count > 1000),
        "{verdict_counts:?}"
    );
}

#[test]
fn search_is_small_with_a_clock_skew_of_100_ms() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for (client_count, mounts_per_client) in [(2, 2), (4, 1), (3, 2)] {
        // One round of the workload's contended names.
        let shape = Shape {
            client_count,
            mounts_per_client,
            operation_count: 200 * client_count * mounts_per_client,
            path_count: 5,
            clock_skew: 100_000,
            failure_probability: 0.003,
        };
        let mut operations = generate_history(&mut random, &shape);
        let search = |operations: &[Operation], max_node_count| {
            let steps = create_all_steps(operations);
            search_linearization(&steps, shape.clock_skew, max_node_count)
        };
        assert_eq!(search(&operations, 200_000), Verdict::Linearizable);
        assert!(matches!(
            search(&operations, 100),
            Verdict::LimitExceeded(_)
        ));

        // The first inode is opened again long after it was removed.
        let is_open = |operation: &Operation| *get_name_action(operation) == NameAction::Open;
        let first_outcome = (operations.iter().map(|operation| operation.outcome.clone()))
            .find(|outcome| matches!(outcome, Outcome::Number(_)));
        let open = (operations[300..].iter_mut()).find(|operation| is_open(operation));
        let open = open.unwrap();
        open.outcome = first_outcome.unwrap();
        let expected_times = open.start_time..=open.end_time + shape.clock_skew;
        let verdict = search(&operations, MAX_SEARCH_NODE_COUNT);
        assert!(
            matches!(verdict, Verdict::NotLinearizable(time) if expected_times.contains(&time)),
            "{verdict:?}, expected a time in {expected_times:?}"
        );
    }
}

#[test]
fn search_is_small_for_a_long_history_with_failed_operations() {
    // Like the workload's pair of directories, whose names never change.
    let shape = Shape {
        client_count: 2,
        mounts_per_client: 2,
        operation_count: 10_000,
        path_count: 2,
        clock_skew: 100_000,
        failure_probability: 0.005,
    };
    let operations = generate_history(&mut ChaCha8Rng::seed_from_u64(3), &shape);
    let steps = create_all_steps(&operations);
    let verdict = search_linearization(&steps, shape.clock_skew, 2_000_000);
    assert_eq!(verdict, Verdict::Linearizable);
}
