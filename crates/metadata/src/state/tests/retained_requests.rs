//! Requests that stay valid after `completed_below` has passed them.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::session::RetainRequests;

use super::*;

/// Sends, repeats, retains and ends requests at random. Each one's first result names its step.
#[test]
fn request_keeps_its_first_result_while_it_is_pending_and_is_never_executed_again() {
    for seed in 0..20 {
        let (mut generator, mut shard) = (
            ChaCha8Rng::seed_from_u64(seed),
            TestShard::new(ShardId::ROOT),
        );
        let (mut pending, mut retained) = (BTreeSet::new(), BTreeSet::new());
        let (mut ids, mut results) = (Vec::new(), BTreeMap::new());
        for step in 0..500 {
            let sequence = ids.len() as u64 + 1;
            let id = RequestId {
                session: shard.session,
                sequence,
                completed_below: pending.first().copied().unwrap_or(sequence),
            };
            match generator.random_range(0..10) {
                0..3 => {
                    ids.push(id);
                    pending.insert(sequence);
                }
                3..5 => {
                    let ended = pending.union(&retained).copied().choose(&mut generator);
                    ended.inspect(|sequence| {
                        _ = pending.remove(sequence) || retained.remove(sequence)
                    });
                }
                5 => {
                    ids.push(id);
                    retained.append(&mut pending);
                    let request = RetainRequests {
                        shard: ShardId::ROOT,
                        sequences: Vec::from_iter(retained.iter().copied()),
                    };
                    let action = Action::Mutate(id, Change::RetainRequests(request));
                    results.insert(sequence, shard.apply(action));
                }
                _ if ids.is_empty() => {}
                _ => {
                    let id = ids[generator.random_range(ids.len().saturating_sub(20)..ids.len())];
                    let reason = step.to_string();
                    let result = shard.apply(Action::Mutate(
                        id,
                        Change::Fail(Error::Unavailable { reason }),
                    ));
                    if result.is_ok() {
                        assert_eq!(
                            *results.entry(id.sequence).or_insert(result.clone()),
                            result,
                            "seed={seed}"
                        );
                    } else {
                        let is_pending =
                            pending.contains(&id.sequence) || retained.contains(&id.sequence);
                        assert!(!is_pending, "seed={seed}: {result:?}");
                        results.entry(id.sequence).or_insert(result);
                    }
                }
            }
        }
        let sequence = ids.len() as u64 + 1;
        shard.last_sequence = sequence;
        let release = RetainRequests {
            shard: ShardId::ROOT,
            sequences: Vec::new(),
        };
        shard.mutate::<()>(Change::RetainRequests(release)).unwrap();
        assert_eq!(
            shard.state.sessions.clone().into_rows().results.len(),
            1,
            "seed={seed}"
        );
    }
}
