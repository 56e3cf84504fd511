//! `shinglefs demo`: checkpoints beside readers, the loss of two nodes, and a verified restore.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::background::run_with_background;
use crate::checkpoint_store::CheckpointStore;
use crate::harness::{
    Harness, SHARED_MEMORY_DIRECTORY, estimate_space_bytes, generate_directory_path,
    get_available_bytes,
};
use crate::local_cluster::ClusterOptions;
use crate::report::format_bytes;
use crate::settings::{Profile, Settings, SetupArguments};

const HEALTHY_CHECKPOINT_COUNT: usize = 3;
const RETAINED_COUNT: usize = 3;
const KILLED_NODES: [usize; 2] = [0, 1];
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct DemoArguments {
    /// Directory of the cluster; it must be absent or empty
    /// [default: a new directory in /dev/shm if it fits, else in the temporary directory]
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
}

fn create_settings() -> Result<Settings> {
    Ok(Settings {
        cluster: ClusterOptions {
            drives_per_node: 1,
            zone_size_bytes: 4 << 20,
            shard_count: 2,
            mount_count: 3,
            ..ClusterOptions::default()
        },
        fill: 0.05,
        reader_mount_count: 1,
        rank_size_bytes: 4_000_000,
        reader_count: 4,
        read_size_bytes: 256 << 10,
        reader_bytes_per_second: 20e6,
        churn_bytes_per_second: 1e6,
        mean_file_size_bytes: 500_000,
        fill_thread_count: 12,
        ..Settings::new(&SetupArguments::default(), Profile::Plain)?
    })
}

fn save_checkpoint(store: &mut CheckpointStore, number: usize) -> Result<()> {
    let seconds = store.save_checkpoint(&|_| Ok(()))?.rename_seconds;
    println!("  checkpoint {number}: written, fsynced and renamed in {seconds:.2} s");
    store.apply_retention()
}

fn restore_checkpoint(store: &CheckpointStore, number: usize) -> Result<()> {
    let seconds = store.restore_latest(1, &|_| Ok(()))?.rank_file_seconds;
    println!(
        "  checkpoint {number}: restored through another mount in {seconds:.2} s; every byte matches"
    );
    Ok(())
}

pub fn run_demo(arguments: DemoArguments) -> Result<()> {
    let start = Instant::now();
    let settings = create_settings()?;
    let extra_bytes = 2 * settings.checkpoint_size_bytes();
    let directory = arguments.directory.unwrap_or_else(|| {
        let shared_memory = Path::new(SHARED_MEMORY_DIRECTORY);
        match get_available_bytes(shared_memory) {
            Ok(bytes) if bytes >= estimate_space_bytes(&settings, extra_bytes) => {
                generate_directory_path(shared_memory)
            }
            _ => generate_directory_path(&std::env::temp_dir()),
        }
    });
    anyhow::ensure!(
        !crate::LocalCluster::exists(&directory),
        "{} contains a cluster, and the demo kills nodes; choose a new --dir",
        directory.display()
    );
    println!(
        "Starting {} storage nodes on emulated SMR drives, and writing a corpus.",
        settings.cluster.node_count
    );
    let setup = SetupArguments {
        directory: Some(directory),
        ..SetupArguments::default()
    };
    let harness = Harness::start(&setup, settings, extra_bytes)?;
    let (settings, cluster) = (&harness.settings, harness.require_cluster()?);
    let (dataset, mut store) = harness.prepare_data(RETAINED_COUNT)?;
    let mut report = harness.create_report("demo");

    run_with_background(&harness, dataset.as_ref(), &mut report, |background| {
        println!(
            "Saving checkpoints of {} ranks x {}, while {} readers stream the corpus.",
            settings.rank_count,
            format_bytes(settings.rank_size_bytes as f64),
            settings.reader_count
        );
        for number in 1..=HEALTHY_CHECKPOINT_COUNT {
            background.sleep_until(Instant::now() + CHECKPOINT_INTERVAL)?;
            save_checkpoint(&mut store, number)?;
        }
        store.save_shared_file()?;
        println!(
            "Killing nodes {} and {} with SIGKILL.",
            KILLED_NODES[0], KILLED_NODES[1]
        );
        KILLED_NODES
            .iter()
            .try_for_each(|&node| cluster.kill_node(node))?;
        restore_checkpoint(&store, HEALTHY_CHECKPOINT_COUNT)?;
        println!("Saving another checkpoint on the remaining nodes.");
        save_checkpoint(&mut store, HEALTHY_CHECKPOINT_COUNT + 1)?;
        store.save_shared_file()?;
        restore_checkpoint(&store, HEALTHY_CHECKPOINT_COUNT + 1)
    })?;

    println!("Reading every file back, with both nodes still down.");
    harness.verify_final_state(dataset.as_ref(), &store, &mut report)?;
    println!("  every byte matches; no reader saw an error; no drive rejected a write");
    println!(
        "Stopping the cluster and deleting {}.",
        cluster.directory().display()
    );
    drop(harness);
    println!("Done in {:.0?}.", start.elapsed());
    Ok(())
}
