//! Replays logs of the releases, and expects the results that those computed. Never regenerate them.

use std::hash::Hasher;
use std::path::Path;
use std::process;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use super::*;

#[derive(Serialize, Deserialize)]
struct StoredEntry {
    command: Bytes,
    /// The memory estimate before the command.
    memory_bytes: u64,
    /// From [`apply_and_hash`].
    result_hash: u16,
    /// The state after the command, or no chunks.
    snapshot_chunks: Vec<Bytes>,
}

/// Also hashes the results under the memory caps on both sides of each threshold.
fn apply_and_hash(state: &mut ShardState, command: Command, memory_bytes: u64) -> u16 {
    let mut hasher = SipHasher13::new();
    let mut hash_result = |state: &mut ShardState, command: Command| {
        let describe_error = |error| match error {
            Error::File(error) => format!("{error:?}"),
            _ => "Failed".to_owned(),
        };
        hasher.write(&match state.apply(command.term, command) {
            Ok(Applied::Recorded(RequestResult { response, handle })) => {
                codec::encode(&(response.map_err(|error| describe_error(*error)), handle))
            }
            Ok(Applied::Prepared(vote)) => {
                codec::encode(&(vote.intent_sequence, vote.linked_attributes))
            }
            Ok(Applied::SessionOpened(session)) => codec::encode(&session),
            Err(Refusal::Failed(error)) => describe_error(error).into(),
            result => format!("{result:?}").into(),
        });
    };
    let exhausted_cap_bytes = memory_bytes * 8 / 9;
    for memory_cap_bytes in [
        exhausted_cap_bytes,
        exhausted_cap_bytes + 1,
        memory_bytes,
        memory_bytes + 1,
        0,
    ] {
        let command = Command {
            memory_cap_bytes,
            ..command.clone()
        };
        hash_result(&mut state.clone(), command);
    }
    hash_result(state, command);
    hasher.finish() as u16
}

fn restore_state(shard: ShardId, chunks: impl Iterator<Item: AsRef<[u8]>>) -> ShardState {
    let mut state = ShardState::new(GroupId::Shard(shard));
    for chunk in chunks {
        state.restore_chunk(chunk.as_ref()).unwrap();
    }
    state
}

fn encode_tables(mut state: ShardState) -> Vec<Vec<u8>> {
    state.provisional_log = None;
    state.encode_snapshot().collect()
}

fn replay_logs(release: &str) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored-logs");
    let path = directory.join(format!("{release}.msgpack.gz"));
    let output = process::Command::new("gzip").arg("-dc").arg(path).output();
    let logs: BTreeMap<String, (ShardId, Vec<StoredEntry>)> =
        codec::decode(&output.unwrap().stdout).unwrap();
    for (name, (shard, entries)) in logs {
        let mut state = ShardState::new(GroupId::Shard(shard));
        let decode_command =
            |entry: &StoredEntry| codec::decode::<Command>(&entry.command).unwrap();
        let last_version = decode_command(entries.last().unwrap()).get_rules_version();
        for (index, entry) in entries.iter().enumerate() {
            let command = decode_command(entry);
            let actual_hash = apply_and_hash(&mut state, command.clone(), entry.memory_bytes);
            // The stored results are those of the release that wrote the end of the log.
            let is_compared = command.get_rules_version() == last_version;
            assert!(
                !is_compared || actual_hash == entry.result_hash,
                "command {index} of {name} has another result than in {release}: {command:?}"
            );
            if !entry.snapshot_chunks.is_empty() {
                state = restore_state(shard, state.encode_snapshot());
                let mut export = state.clone();
                export.prepare_export();
                let mut exported_tables = state.clone();
                exported_tables.legacy_history.clear_recent_changes();
                assert!(export.encode_snapshot().eq(encode_tables(exported_tables)));
                let expected = restore_state(shard, entry.snapshot_chunks.iter());
                assert!(
                    !is_compared || encode_tables(state.clone()) == encode_tables(expected),
                    "command {index} of {name} leaves another state than in {release}"
                );
            }
        }
    }
}

#[test]
fn logs_of_8881a29_keep_their_results() {
    replay_logs("8881a29");
}

#[test]
fn logs_of_2004859_keep_their_results() {
    replay_logs("2004859");
}

#[test]
fn log_of_8881a29_that_2004859_continued_keeps_the_results_of_the_latter() {
    replay_logs("8881a29-2004859");
}

#[test]
fn logs_of_15e23cc_keep_their_results() {
    replay_logs("15e23cc");
}

#[test]
fn logs_of_5349e9c_keep_their_results() {
    replay_logs("5349e9c");
}

#[test]
fn logs_of_c6e99a02_keep_their_results() {
    replay_logs("c6e99a02");
}

#[test]
fn logs_of_a4452cf6_keep_their_results() {
    replay_logs("a4452cf6");
}

#[test]
fn logs_of_7321e86e_keep_their_results() {
    replay_logs("7321e86e");
}
