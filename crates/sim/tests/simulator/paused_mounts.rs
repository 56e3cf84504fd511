//! A mount that stops in the middle of a checkpoint, beside the mounts that share its segments.

use std::time::Duration;

use shinglefs_protocol::InodeId;
use shinglefs_sim::Cluster;
use shinglefs_sim::files::{create_path, generate_content, read_file, write_file};
use tokio::task::JoinHandle;

use crate::fixture::get_seed;
use crate::restore::{MOUNT_COUNT, NODE_COUNT, RANK_BYTES, RANK_COUNT, start_cluster};

/// The target of a checkpoint without any fault.
const MAX_CHECKPOINT_MS: u64 = 750;
/// The host index of mount 0.
const PAUSED_HOST: usize = NODE_COUNT;

/// Pauses mount 0 from `pause_ms` until `pause_duration` after the other mounts have ended. Returns their time.
fn save_beside_paused_mount(
    cluster: &mut Cluster,
    first_name: usize,
    pause_ms: u64,
    pause_duration: Duration,
) -> u64 {
    let names = first_name..first_name + RANK_COUNT;
    let (paused_tasks, tasks): (Vec<_>, Vec<_>) = (names.clone())
        .map(|name| {
            let task = cluster.spawn_on_client(name % MOUNT_COUNT, async move |client| {
                let content = generate_content(name as u64, RANK_BYTES);
                write_file(&client, &create_path(InodeId::ROOT, name), &content)
                    .await
                    .unwrap();
            });
            (name, task)
        })
        .partition(|(name, _)| name % MOUNT_COUNT == 0);
    let mut elapsed_ms = 0;
    while elapsed_ms < 60_000
        && !tasks
            .iter()
            .map(|(_, task)| task)
            .all(JoinHandle::is_finished)
    {
        if elapsed_ms == pause_ms {
            cluster.set_paused(PAUSED_HOST, true);
        }
        cluster.run_step();
        elapsed_ms += 1;
    }
    cluster.run_for(pause_duration);
    cluster.set_paused(PAUSED_HOST, false);
    for (_, task) in tasks.into_iter().chain(paused_tasks) {
        cluster.wait_for_task("a rank", task);
    }
    cluster.run_on_client(1, async move |client| {
        for name in names {
            let content = read_file(&client, &create_path(InodeId::ROOT, name)).await;
            assert!(content.unwrap() == generate_content(name as u64, RANK_BYTES));
        }
    });
    // The drives regain their allowance for a burst.
    cluster.run_for(Duration::from_secs(5));
    elapsed_ms
}

#[test]
fn paused_mount_keeps_no_other_from_the_checkpoint_target() {
    let mut cluster = start_cluster(get_seed());
    // The longer pauses outlast the time for which a drive keeps an early append.
    let pauses = [(20, 0), (60, 7), (150, 0), (250, 7), (330, 0)]
        .into_iter()
        .enumerate();
    let durations_ms = Vec::from_iter(pauses.map(|(round, (pause_ms, seconds))| {
        save_beside_paused_mount(
            &mut cluster,
            round * RANK_COUNT,
            pause_ms,
            Duration::from_secs(seconds),
        )
    }));
    println!("{durations_ms:?}");
    assert!(
        durations_ms.iter().all(|&ms| ms <= MAX_CHECKPOINT_MS),
        "{durations_ms:?}"
    );
}
