//! A quick fixed set of seeds. `docs/internals/testing.md` shows how to run more.

use shinglefs_sim::{run_liveness_seed, run_seed};

#[test]
fn seed_replays_exactly() {
    let outcome = run_seed(8, None);
    assert_eq!(run_seed(8, None), outcome);
    assert_ne!(run_seed(14, None).trace_hash, outcome.trace_hash);
}

#[test]
fn fixed_seeds_keep_all_promises_and_cover_maintenance() {
    let outcomes: Vec<_> = [0, 2, 7, 9, 12]
        .into_iter()
        .inspect(|seed| println!("seed {seed}"))
        .map(|seed| run_seed(seed, None))
        .collect();
    for event in [
        "RelocateExtents",
        "ReplaceColumn",
        "replacing a voter",
        "FenceZone",
        "quota enforced",
        "tree restored",
        "PrepareTransaction",
    ] {
        assert!(
            outcomes
                .iter()
                .any(|outcome| outcome.event_counts.contains_key(event)),
            "no seed covers {event}"
        );
    }
}

#[test]
fn clones_keep_all_promises_in_an_extended_seed() {
    let counts = run_seed(10_000_001, None).event_counts;
    for event in ["file cloned", "CloneRange", "RelocateExtents"] {
        assert!(counts.contains_key(event), "the seed lacks {event}");
    }
}

#[test]
fn no_call_stalls_beside_slow_nodes_while_space_is_ample() {
    let outcome = run_liveness_seed(3, None);
    assert!(outcome.event_counts["call of 0 s"] > 5000);
}

#[test]
fn no_call_stalls_beside_slow_nodes_while_the_cleaner_runs() {
    std::thread::scope(|scope| {
        for seed in [5, 33, 45] {
            scope.spawn(move || {
                let outcome = run_liveness_seed(seed, None);
                assert!(outcome.event_counts["RelocateExtents"] > 10, "seed {seed}");
            });
        }
    });
}
