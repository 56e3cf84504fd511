//! Another user's unpaced job, on mounts of its own.

use futures::future::join_all;
use rand::Rng;
use shinglefs_client::Client;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::share::Requester;
use shinglefs_rpc::run_for_requester;

use super::background::{Background, CORPUS_FILE_BYTES, READ_BYTES};
use super::options::{MainJobOptions, SCALE};
use crate::Cluster;
use crate::files::{create_path, generate_content, open_path, remove_path, write_file};

/// The user of the checkpoints, the readers and the churn.
pub(super) const JOB_USER: Option<Requester> = Some(Requester::with_default_weight(1000));
pub(super) const COMPETITOR_MOUNT_COUNT: usize = 4;
const SAMPLE_BYTES: usize = 512;
const SAMPLES_PER_OPEN: usize = 16;
const WRITTEN_FILE_BYTES: usize = (224 << 20) / SCALE;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum CompetingLoad {
    /// Random reads in the corpus, on four tasks for each drive.
    Samples,
    /// Whole corpus files, on one task for every fourth drive.
    Streams,
    /// Files of a rank's size, on eight tasks for each mount.
    Writes,
}

pub(super) fn start_competitor(
    cluster: &Cluster,
    options: &MainJobOptions,
    background: &Background,
) {
    let first_mount = options.rank_mount_count + options.background_mount_count;
    let drive_count = options.node_count * options.drives_per_node;
    for &load in &options.competing_loads {
        let task_count = match load {
            CompetingLoad::Samples => 4 * drive_count / COMPETITOR_MOUNT_COUNT,
            CompetingLoad::Streams => drive_count.div_ceil(4 * COMPETITOR_MOUNT_COUNT),
            CompetingLoad::Writes => 8,
        };
        for mount in first_mount..first_mount + COMPETITOR_MOUNT_COUNT {
            let user = Requester::with_default_weight(options.competitor_uid);
            cluster.spawn_on_client(mount, |client| {
                let tasks =
                    (0..task_count).map(|_| run_load(client.clone(), background.clone(), load));
                run_for_requester(Some(user), join_all(tasks))
            });
        }
    }
}

async fn run_load(client: Client, background: Background, load: CompetingLoad) {
    let mut generator = client.cluster().environment().create_generator();
    loop {
        let (offsets, length_bytes) = match load {
            CompetingLoad::Samples => {
                let choose_offset = |_| generator.random_range(0..CORPUS_FILE_BYTES - SAMPLE_BYTES);
                (
                    Vec::from_iter((0..SAMPLES_PER_OPEN).map(choose_offset)),
                    SAMPLE_BYTES,
                )
            }
            CompetingLoad::Streams => (
                Vec::from_iter((0..CORPUS_FILE_BYTES).step_by(READ_BYTES)),
                READ_BYTES,
            ),
            CompetingLoad::Writes => {
                let path = create_path(
                    InodeId::ROOT,
                    format!("competitor-{}", generator.random::<u64>()),
                );
                write_file(&client, &path, &generate_content(0, WRITTEN_FILE_BYTES))
                    .await
                    .unwrap();
                background.record_competing_call(WRITTEN_FILE_BYTES);
                remove_path(&client, &path, false).await.unwrap();
                continue;
            }
        };
        let index = generator.random_range(0..background.count_corpus_files());
        let file = open_path(&client, &background.get_path(index))
            .await
            .unwrap()
            .unwrap();
        for offset in offsets {
            file.read(offset as u64, length_bytes).await.unwrap();
            background.record_competing_call(length_bytes);
        }
    }
}
