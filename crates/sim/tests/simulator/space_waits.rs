//! A wait for space precedes the acceptance of a write, and has an end (I18).

use std::mem::replace;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_client::{Client, File, WritePosition};
use shinglefs_protocol::session::SESSION_TIMEOUT;
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::files::{create_directory_on, create_path, remove_path};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::fixture::{get_log_level, get_seed, wait_for_status};
use crate::quotas::create_file;

const CLOSE_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest time without an accepted write, while no node is absent.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
const STEP: Duration = Duration::from_millis(100);
const RECORD: &[u8] = &[1; 64 << 10];
const FIRST_MOUNT_HOST: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    /// `node_count` nodes stop at `fill_percentage`. They return once no write has been accepted for
    /// `CLOSE_TIMEOUT`.
    Outage {
        node_count: usize,
        fill_percentage: u64,
    },
    /// A node stops before the first write, and is declared lost after `CLOSE_TIMEOUT`.
    Loss,
    /// Two nodes restart every 8 s.
    Restarts,
}

/// Two writers for each shard fill 12 drives of 32 zones.
#[derive(Clone, Copy, Debug)]
struct Fill {
    seed: u64,
    shard_count: u16,
    zone_size_bytes: u64,
    /// Between two files of a writer.
    max_pause_ms: u64,
    fault: Fault,
}

impl Fill {
    fn new(seed: u64, shard_count: u16, fault: Fault) -> Self {
        Self {
            seed: seed + get_seed(),
            shard_count,
            zone_size_bytes: 64 << 10,
            max_pause_ms: 1000,
            fault,
        }
    }

    fn start_cluster(self) -> Cluster {
        let mut options = ClusterOptions {
            shard_count: self.shard_count,
            log_level: get_log_level(),
            ..ClusterOptions::default()
        };
        options.data_geometry.zone_count = 32;
        options.data_geometry.zone_size_bytes = self.zone_size_bytes;
        if self.fault == Fault::Loss {
            options.lost_timeout = CLOSE_TIMEOUT;
        }
        Cluster::start(self.seed, options)
    }

    /// Writes files until `NoSpace`. Returns `false` if a `close` exceeds `CLOSE_TIMEOUT`.
    async fn write_files(
        self,
        client: Client,
        (directory, writer_index): (InodeId, u64),
        accepted_count: Arc<AtomicU64>,
    ) -> bool {
        let mut generator = ChaCha8Rng::seed_from_u64(self.seed * 100 + writer_index);
        loop {
            let file =
                create_file(&client, directory, &generator.random::<u64>().to_string()).await;
            let content = vec![1; generator.random_range(1..3 * self.zone_size_bytes as usize)];
            match file.write(WritePosition::At(0), &content).await {
                Err(Error::File(FileError::NoSpace)) => return true,
                result => result.unwrap(),
            }
            accepted_count.fetch_add(1, Relaxed);
            match timeout(CLOSE_TIMEOUT, file.close()).await {
                Ok(result) => result.unwrap(),
                Err(_) => return false,
            }
            let pause_ms = generator.random_range(0..=self.max_pause_ms);
            sleep(Duration::from_millis(pause_ms)).await;
        }
    }

    /// Asserts that each `close` returns during the fault, and that each writer ends with `NoSpace`.
    fn check_waits(self) {
        let mut cluster = self.start_cluster();
        let mut generator = ChaCha8Rng::seed_from_u64(self.seed);
        let (mut tasks, accepted_count) = (Vec::new(), Arc::<AtomicU64>::default());
        let directories = Vec::from_iter((0..self.shard_count).map(|shard| {
            cluster.run_on_client(0, async move |client| {
                create_directory_on(&client, &create_path(InodeId::ROOT, shard), shard).await
            })
        }));
        for writer_index in 0..2 * directories.len() {
            let writer = (directories[writer_index / 2], writer_index as u64);
            tasks.push(cluster.spawn_on_client(writer_index % 2, |client| {
                self.write_files(client, writer, accepted_count.clone())
            }));
        }
        let (mut down_nodes, mut has_outage_started) = (Vec::new(), false);
        let (mut known_count, mut idle_duration) = (0, Duration::ZERO);
        for step in 0.. {
            let usage = cluster.get_auditor().cluster.get_usage();
            let (stopped_count, is_restart_due) = match self.fault {
                Fault::None => (0, false),
                Fault::Outage {
                    node_count,
                    fill_percentage,
                } => {
                    let is_due = usage.live_bytes * 100 >= usage.capacity_bytes * fill_percentage
                        && !replace(&mut has_outage_started, true);
                    (
                        node_count * usize::from(is_due),
                        idle_duration > CLOSE_TIMEOUT,
                    )
                }
                Fault::Loss => (usize::from(step == 0), false),
                Fault::Restarts => (2 * usize::from(step % 80 == 0), step % 80 == 10),
            };
            if is_restart_due || tasks.is_empty() {
                (down_nodes.drain(..)).for_each(|node| cluster.start_node(node));
            }
            if tasks.is_empty() {
                break;
            }
            for node in rand::seq::index::sample(&mut generator, 12, stopped_count) {
                cluster.kill_process(node);
                down_nodes.push(node);
            }
            cluster.run_for(STEP);
            idle_duration += STEP;
            if replace(&mut known_count, accepted_count.load(Relaxed)) != known_count {
                idle_duration = Duration::ZERO;
            }
            let max_idle_duration = match self.fault {
                Fault::None | Fault::Restarts => WRITE_TIMEOUT,
                Fault::Outage { .. } | Fault::Loss => CLOSE_TIMEOUT + WRITE_TIMEOUT,
            };
            let finished_tasks = Vec::from_iter(tasks.extract_if(.., |task| task.is_finished()));
            let are_files_closed =
                (finished_tasks.into_iter()).all(|task| cluster.wait_for_task("the writer", task));
            assert!(
                are_files_closed && idle_duration < max_idle_duration,
                "are_files_closed={are_files_closed}, {self:?}, {:?}",
                wait_for_status(&mut cluster, |_| true).usage
            );
        }
        let report = cluster.run_on_admin(Auditor::check_filesystem);
        assert_eq!(report.errors, [""; 0]);
    }
}

#[test]
#[ignore = "K413 is open: with about one seed in twelve, a close waits for a deletion"]
fn accepted_writes_commit_with_as_many_shards_as_drives() {
    for seed in (1..3600).step_by(100) {
        let fill = Fill {
            zone_size_bytes: 256 << 10,
            max_pause_ms: 0,
            ..Fill::new(seed, 12, Fault::None)
        };
        fill.check_waits();
    }
}

/// K415
#[test]
fn accepted_writes_commit_while_two_nodes_are_down() {
    let fault = Fault::Outage {
        node_count: 2,
        fill_percentage: 40,
    };
    Fill::new(1, 4, fault).check_waits();
}

#[test]
fn writes_wait_for_an_absent_node_only_until_it_is_lost() {
    Fill::new(1, 4, Fault::Loss).check_waits();
}

/// K572
#[test]
fn accepted_writes_commit_while_nodes_restart() {
    Fill::new(1, 8, Fault::Restarts).check_waits();
}

/// One `fallocate` takes `percentage` of the available bytes. They are written after `down_nodes` have stopped.
fn commit_reservation(shard_count: u16, percentage: u64, down_nodes: &[usize]) {
    let mut cluster = Fill::new(1, shard_count, Fault::None).start_cluster();
    let status = wait_for_status(&mut cluster, |status| {
        status.usage.writable_segment_count > 0
    });
    let length_bytes = status.usage.available_bytes() * percentage / 100;
    let file = cluster.run_on_client(0, async move |client| {
        let file = create_file(&client, InodeId::ROOT, "reserved").await;
        (file.change_range(0, length_bytes, false, false).await).unwrap();
        file
    });
    (down_nodes.iter()).for_each(|&node| cluster.kill_process(node));
    let result = cluster.run_on_client(0, async move |_| {
        let write_records = async {
            write_range(&file, length_bytes).await?;
            file.close().await
        };
        timeout(CLOSE_TIMEOUT, write_records).await
    });
    result.expect("the reserved bytes wait").unwrap();
}

/// K750
#[test]
fn reservation_of_all_available_bytes_commits() {
    for shard_count in [1, 4] {
        commit_reservation(shard_count, 100, &[]);
    }
}

/// The other ten nodes have five sixths of the capacity (K415).
#[test]
#[should_panic(expected = "the reserved bytes wait")]
fn reservation_of_most_available_bytes_commits_while_two_nodes_are_down() {
    commit_reservation(1, 90, &[10, 11]);
}

async fn write_range(file: &File, length_bytes: u64) -> Result<()> {
    for index in 0..length_bytes / RECORD.len() as u64 {
        let position = WritePosition::At(index * RECORD.len() as u64);
        file.write(position, RECORD).await?;
    }
    Ok(())
}

/// Mount 0 accepts a quarter of the space and pauses, until mount 1 has reserved all that it can. Returns the
/// pending `close` of mount 0, and the file of mount 1 with its reserved bytes.
fn reserve_beside_expired_mount(
    cluster: &mut Cluster,
    is_range_reserved: bool,
) -> (JoinHandle<Result<()>>, (File, u64)) {
    let status = wait_for_status(cluster, |status| status.usage.writable_segment_count > 0);
    let length_bytes = status.usage.available_bytes() / 4;
    let file = cluster.run_on_client(0, async move |client| {
        let file = create_file(&client, InodeId::ROOT, "buffered").await;
        if is_range_reserved {
            (file.change_range(0, length_bytes, false, false).await).unwrap();
        }
        write_range(&file, length_bytes).await.unwrap();
        file
    });
    cluster.set_paused(FIRST_MOUNT_HOST, true);
    cluster.run_for(SESSION_TIMEOUT + 50 * STEP);
    let reservation = cluster.run_on_client(1, async |client| {
        let (file, mut end) = (create_file(&client, InodeId::ROOT, "reserved").await, 0);
        while (file
            .change_range(end, RECORD.len() as u64, false, false)
            .await)
            .is_ok()
        {
            end += RECORD.len() as u64;
        }
        (file, end)
    });
    cluster.set_paused(FIRST_MOUNT_HOST, false);
    let task = cluster.spawn_on_client(0, async move |_| file.close().await);
    cluster.run_for(CLOSE_TIMEOUT / 3);
    (task, reservation)
}

/// K901
#[test]
fn writes_of_an_expired_session_take_only_unreserved_space() {
    for (seed, shard_count, is_range_reserved) in [(1, 1, false), (2, 3, false), (3, 1, true)] {
        let mut cluster = Fill::new(seed, shard_count, Fault::None).start_cluster();
        let (task, (file, length_bytes)) =
            reserve_beside_expired_mount(&mut cluster, is_range_reserved);
        assert!(!is_range_reserved || task.is_finished(), "seed {seed}");
        cluster.run_on_client(1, async move |client| {
            let write_records = async {
                write_range(&file, length_bytes).await?;
                file.close().await
            };
            let result = timeout(CLOSE_TIMEOUT, write_records).await;
            result.expect("the reserved bytes wait").unwrap();
            drop(file);
            let path = create_path(InodeId::ROOT, "reserved");
            remove_path(&client, &path, false).await.unwrap();
        });
        cluster.wait_for_task("the close", task).unwrap();
    }
}

/// Mount 0 is promised 50% or 40% of the space on shard 1, and pauses. All nodes restart, and mount 1 writes all that
/// it can while that shard has no quorum. Then the promised bytes must commit.
fn commit_after_late_shard(is_reservation: bool) {
    let mut cluster = Fill::new(1, 2, Fault::None).start_cluster();
    let status = wait_for_status(&mut cluster, |status| {
        status.usage.writable_segment_count > 0
    });
    let length_bytes = status.usage.available_bytes() / 100 * if is_reservation { 50 } else { 40 };
    let (directory, file) = cluster.run_on_client(0, async move |client| {
        let first = create_directory_on(&client, &create_path(InodeId::ROOT, 0), 0).await;
        let second = create_directory_on(&client, &create_path(InodeId::ROOT, 1), 1).await;
        let file = create_file(&client, second, "promised").await;
        if is_reservation {
            (file.change_range(0, length_bytes, false, false).await).unwrap();
            sleep(20 * STEP).await;
        } else {
            write_range(&file, length_bytes).await.unwrap();
        }
        (first, file)
    });
    cluster.set_paused(FIRST_MOUNT_HOST, true);
    let map = cluster.get_auditor().cluster.get_map();
    let mut late_nodes = map.shards[1].voters.clone();
    late_nodes.sort_by_key(|node| {
        [&map.map_voters, &map.shards[0].voters].map(|voters| voters.contains(node))
    });
    let late_nodes = Vec::from_iter(late_nodes[..3].iter().map(|node| node.0 as usize));
    (0..12).for_each(|node| cluster.kill_process(node));
    for node in (0..12).filter(|node| !late_nodes.contains(node)) {
        cluster.start_node(node);
    }
    let written_bytes = Arc::<AtomicU64>::default();
    let filler = cluster.spawn_on_client(1, |client| {
        let written_bytes = written_bytes.clone();
        async move {
            let file = create_file(&client, directory, "filler").await;
            while file.write(WritePosition::Append, RECORD).await.is_ok() {
                written_bytes.fetch_add(RECORD.len() as u64, Relaxed);
            }
        }
    });
    cluster.run_for(WRITE_TIMEOUT);
    assert!(
        written_bytes.load(Relaxed) > 0,
        "one shard stops all writers"
    );
    filler.abort();
    (late_nodes.into_iter()).for_each(|node| cluster.start_node(node));
    cluster.set_paused(FIRST_MOUNT_HOST, false);
    let result = cluster.run_on_client(0, async move |_| {
        let write_records = async {
            write_range(&file, length_bytes * u64::from(is_reservation)).await?;
            file.close().await
        };
        timeout(2 * CLOSE_TIMEOUT, write_records).await
    });
    result.expect("the promised bytes wait").unwrap();
}

/// K723
#[test]
fn reservation_of_a_late_shard_keeps_its_space() {
    commit_after_late_shard(true);
}

/// K721
#[test]
#[should_panic(expected = "the promised bytes wait")]
fn credit_of_a_late_shard_keeps_its_space() {
    commit_after_late_shard(false);
}
