//! A quick fixed set of seeds. `docs/testing.md` shows how to run more.

use shinglefs_sim::run_seed;

#[test]
fn seed_replays_exactly() {
    let outcome = run_seed(0, None);
    assert_eq!(run_seed(0, None), outcome);
    assert_ne!(run_seed(1, None).trace_hash, outcome.trace_hash);
}

#[test]
fn fixed_seeds_keep_all_promises_and_cover_maintenance() {
    let outcomes: Vec<_> = (2..8)
        .inspect(|seed| println!("seed {seed}"))
        .map(|seed| run_seed(seed, None))
        .collect();
    for event in [
        "RelocateExtents",
        "ReplaceColumn",
        "HandOverZone",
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
