//! Experiment: stores an aged cluster whose files are zeros, and reports the cleaner's state.
use std::collections::BTreeMap;
use std::io::{BufReader, BufWriter, Read, Write};
use std::time::Duration;

use shinglefs_protocol::ZoneId;
use shinglefs_protocol::segment::SegmentState;
use shinglefs_zone::{ZoneCondition, ZonedDevice};

use super::{MainJob, MainJobOptions};
use crate::Cluster;

pub fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}
pub fn generate_content(_: u64, length: usize) -> Vec<u8> {
    vec![0; length]
}
pub fn has_image() -> bool {
    std::env::var("IMAGE").is_ok_and(|path| std::path::Path::new(&path).exists())
}
fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}
pub fn start_cluster(options: &MainJobOptions) -> Cluster {
    if !has_image() {
        return Cluster::start(options.seed, options.get_cluster_options());
    }
    let file = std::cell::RefCell::new(BufReader::new(std::fs::File::open(std::env::var("IMAGE").unwrap()).unwrap()));
    let mut cluster = Cluster::start_on_drives(options.seed, options.get_cluster_options(), |_, _, drive| {
        let mut file = file.borrow_mut();
        drive.set_timing_enabled(false);
        create_runtime().block_on(async {
            for zone in (0..drive.geometry().zone_count).map(ZoneId) {
                let mut header = [0; 9];
                file.read_exact(&mut header).unwrap();
                let mut data = vec![0; u64::from_le_bytes(header[1..].try_into().unwrap()) as usize];
                for block in data.chunks_mut(4096) {
                    let mut flag = [0];
                    file.read_exact(&mut flag).unwrap();
                    file.read_exact(&mut block[4064 * flag[0] as usize..]).unwrap();
                }
                if !data.is_empty() {
                    drive.write(zone, 0, vec![data.into()]).await.unwrap();
                }
                if header[0] == 1 {
                    drive.finish_zone(zone).await.unwrap();
                }
            }
            drive.flush().await.unwrap();
        });
    });
    super::set_timing_enabled(&cluster, false);
    cluster.run_for(Duration::from_secs(knob("SETTLE", 30.0) as u64));
    cluster
}
pub fn store_image(cluster: &mut Cluster) {
    let Ok(path) = std::env::var("IMAGE") else { return };
    if has_image() {
        return;
    }
    cluster.run_for(Duration::from_secs(10));
    let mut file = BufWriter::new(std::fs::File::create(path).unwrap());
    for node in 0..cluster.options.node_count {
        cluster.cut_power(node);
    }
    for drive in cluster.hosts.iter().flat_map(|host| &host.drives) {
        let drive = &drive.emulator;
        create_runtime().block_on(async {
            for (zone, report) in (0..).map(ZoneId).zip(drive.report_zones().await.unwrap()) {
                file.write_all(&[u8::from(report.condition == ZoneCondition::Full)]).unwrap();
                file.write_all(&report.write_pointer_bytes.to_le_bytes()).unwrap();
                if report.write_pointer_bytes > 0 {
                    let data = drive.read(zone, 0, report.write_pointer_bytes as usize).await.unwrap();
                    for block in data.chunks(4096) {
                        let rest = block.strip_prefix(&[0; 4064][..]);
                        file.write_all(&[u8::from(rest.is_some())]).unwrap();
                        file.write_all(rest.unwrap_or(block)).unwrap();
                    }
                }
            }
        });
    }
    file.flush().unwrap();
    std::process::exit(0);
}

#[derive(Default)]
pub struct Meter {
    time_ms: u64,
    cleaner: u64,
    user: u64,
    busy: Vec<f64>,
}
impl Meter {
    pub fn print(&mut self, job: &mut MainJob) {
        let usage = job.get_status().usage;
        let segments = job.cluster.run_on_admin(async |auditor| {
            let mut all = Vec::new();
            for shard in auditor.cluster.get_map().list_shards() {
                all.extend(shinglefs_maintenance::list_segments(&auditor.cluster, shard).await.unwrap());
            }
            all
        });
        let time_ms = job.cluster.observer.get_time_ms();
        let seconds = (time_ms - self.time_ms) as f64 / 1e3;
        let cleaner = usage.sum_shards(|shard| shard.cleaner_bytes_written);
        let user = usage.sum_shards(|shard| shard.user_bytes_written);
        let busy = Vec::from_iter(job.cluster.hosts.iter().flat_map(|host| host.drives.iter().skip(1)).map(|drive| drive.emulator.get_statistics().busy_time.as_secs_f64()));
        self.busy.resize(busy.len(), 0.0);
        let mut shares = Vec::from_iter(busy.iter().zip(&self.busy).map(|(a, b)| (100.0 * (a - b) / seconds) as u32));
        shares.sort();
        let parameters = job.cluster.get_parameters();
        let mut rows = BTreeMap::<_, (u32, f64, f64)>::new();
        for segment in &segments {
            let row = rows.entry((segment.state != SegmentState::Sealed, segment.stream)).or_default();
            row.0 += 1;
            row.1 += segment.committed_block_count as f64 / parameters.column_block_count() as f64;
            row.2 += segment.live_bytes as f64 / (parameters.column_payload_bytes() * segment.layout.data_column_count() as u64) as f64;
        }
        let rows = Vec::from_iter(rows.iter().map(|((open, stream), (n, w, l))| format!("{}{stream:?} {n}/{w:.0}/{l:.0}", if *open { "o:" } else { "" }).replace("Survivor", "S")));
        println!(
            "  = t {} W {}/{} live {:.1} copy {:.2} MB/s user {:.2} tasks {} busy {}/{}/{} | {}",
            time_ms / 1000, usage.writable_segment_count, usage.target_writable_segment_count,
            100.0 * usage.live_bytes as f64 / usage.capacity_bytes as f64,
            cleaner.saturating_sub(self.cleaner) as f64 / seconds / 1e6,
            user.saturating_sub(self.user) as f64 / seconds / 1e6,
            usage.sum_shards(|shard| shard.maintenance.cleaning_task_count),
            shares[shares.len() / 2], shares[shares.len() * 9 / 10], shares[shares.len() - 1], rows.join(", ")
        );
        *self = Self { time_ms, cleaner, user, busy };
    }
}
