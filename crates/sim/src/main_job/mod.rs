//! The main job in virtual time: checkpoints on timed drives and links, beside readers and churn.
//!
//! It is a scale model like that of `shinglefs bench checkpoint`. Code takes no time to run, so its
//! figures show only waits for drives, links, timers and round trips.

mod background;
mod checkpoint;
mod competitor;
mod drive_meter;
mod lab;
mod options;
mod read_benchmark;
mod rebuild;
mod schedule;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::cluster::ClusterStatus;

use self::background::Background;
pub use self::checkpoint::CheckpointTimes;
use self::drive_meter::DriveMeter;
pub use self::options::MainJobOptions;
pub use self::read_benchmark::{ReadPattern, run_read_benchmark};
use self::rebuild::RebuildMeter;
pub use self::schedule::FaultOptions;
use crate::Cluster;

/// The [`crate::NodeFault::start_ms`] of a fault that starts at the barrier.
pub const BARRIER_MS: u64 = checkpoint::LEAD_MS;
/// Lets the drives measure their speed with the timing model on.
const WARM_UP_DURATION: Duration = Duration::from_secs(5);

pub struct MainJob {
    pub cluster: Cluster,
    options: MainJobOptions,
    background: Background,
    drive_meter: DriveMeter,
    checkpoint_count: usize,
}

impl MainJob {
    /// Fills and ages a new cluster, and starts the readers and the churn.
    pub fn start(options: MainJobOptions) -> Self {
        let (mut cluster, background) = create_cluster(&options);
        let drive_meter = DriveMeter::start(&cluster);
        background.start_tasks(&cluster, &options);
        competitor::start_competitor(&cluster, &options, &background);
        cluster.run_for(WARM_UP_DURATION);
        Self {
            cluster,
            options,
            background,
            drive_meter,
            checkpoint_count: 0,
        }
    }

    /// Returns the readers' percentage of their pace in their worst 10 s so far.
    pub fn find_worst_reader_percent(&self) -> f64 {
        self.background.find_worst_reader_percent()
    }

    pub fn get_status(&mut self) -> ClusterStatus {
        (self.cluster).run_on_admin(async |auditor| auditor.get_status().await)
    }
}

/// Returns a filled and aged cluster with its timing on, and its files.
fn create_cluster(options: &MainJobOptions) -> (Cluster, Background) {
    let mut cluster = lab::start_cluster(options);
    // Only the timers of nodes and ranks are on a checkpoint's path.
    for host in &mut cluster.hosts[options.node_count + options.rank_mount_count..] {
        let process = host.process.as_mut().expect("all hosts are running");
        process.max_timer_delay_ms = crate::ClusterOptions::default().max_timer_delay_ms;
    }
    set_timing_enabled(&cluster, false);
    if !lab::has_image() { checkpoint::create_parent_directory(&mut cluster); }
    let background = Background::create_files(&mut cluster, options);
    lab::store_image(&mut cluster);
    set_timing_enabled(&cluster, true);
    shinglefs_protocol::lab::add("timed", 1.0);
    let delay = Duration::from_millis(options.round_trip_ms.div_ceil(2));
    cluster.network.set_latency(delay..=delay);
    let timeout = Duration::from_millis(options.retransmission_ms);
    cluster.network.set_retransmission_timeout(timeout);
    (cluster, background)
}

fn set_timing_enabled(cluster: &Cluster, is_enabled: bool) {
    for drive in cluster.hosts.iter().flat_map(|host| &host.drives) {
        drive.emulator.set_timing_enabled(is_enabled);
    }
}

/// Prints one line for each checkpoint, and a summary.
pub fn run_main_job(options: MainJobOptions, fault_options: &FaultOptions) {
    let mut generator = ChaCha8Rng::seed_from_u64(options.seed);
    let mut job = MainJob::start(options.clone());
    let mut durations_ms = BTreeMap::<String, Vec<u64>>::new();
    let mut rebuild = (options.lost_drive_count > 0).then(|| RebuildMeter::fail_drives(&mut job));
    let mut meter = lab::Meter::default();
    meter.print(&mut job);
    let t0 = job.cluster.observer.get_time_ms();
    shinglefs_protocol::lab::STATS.lock().unwrap().retain(|k, _| k == "timed");
    for number in 1..=options.checkpoint_count {
        let end_time_ms = job.cluster.observer.get_time_ms() + options.interval_seconds * 1000;
        let mut label = "no fault".to_owned();
        let times = job.save_checkpoint(|status, shard| {
            let faults = fault_options.draw_faults(number, status, shard, &mut generator);
            if let Some((first_label, _)) = faults.first() {
                label = first_label.clone();
            }
            Vec::from_iter(faults.into_iter().map(|(_, fault)| fault))
        });
        let usage = job.get_status().usage;
        println!(
            "checkpoint {number}, {label}: {times}; {} of {} segments writable",
            usage.writable_segment_count, usage.target_writable_segment_count
        );
        if options.prints_event_counts {
            println!("  {:?}", times.event_counts);
        }
        let duration_ms = times.get_duration_ms();
        durations_ms.entry(label).or_default().push(duration_ms);
        let remaining_ms = end_time_ms.saturating_sub(job.cluster.observer.get_time_ms());
        job.cluster.run_for(Duration::from_millis(remaining_ms));
        meter.print(&mut job);
        if let Some(rebuild) = &mut rebuild {
            println!("  {}", rebuild.finish_interval(&mut job));
        }
    }
    for (label, mut durations_ms) in durations_ms {
        durations_ms.sort_unstable_by(|first, second| second.cmp(first));
        println!("{label}: {durations_ms:?} ms");
    }
    println!("{}", job.background.summarize(&options));
    let seconds = (job.cluster.observer.get_time_ms() - t0) as f64 / 1e3;
    println!("STATS per s over {seconds}: {}", Vec::from_iter(shinglefs_protocol::lab::STATS.lock().unwrap().iter().map(|(k, v)| format!("{k}={:.3}", v / seconds))).join(" "));
    println!("{:?}", Vec::from_iter(job.cluster.observer.get_event_counts().into_iter().filter(|(k, _)| k.contains("fail") || k.contains("hedg"))));
    println!("{}", job.drive_meter.summarize(&job.cluster));
}
