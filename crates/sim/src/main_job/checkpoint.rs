//! One checkpoint: each rank makes the calls that the kernel sends for create, write, fsync and rename.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_protocol::cluster::ClusterStatus;
use shinglefs_protocol::file::{CreateLink, RenameEntry, RenameMode};
use shinglefs_protocol::{InodeId, Result, ShardId};
use shinglefs_rpc::run_for_requester;
use tokio::sync::Mutex;
use tokio::task::JoinHandle;

use super::MainJob;
use super::competitor::JOB_USER;
use super::options::{MainJobOptions, SCALE};
use crate::files::{
    create_path, describe_inode, find_inode, generate_content, open_path, remove_path,
};
use crate::platform::observer::Observer;
use crate::{Cluster, NodeFault};

/// The time of the barrier, on the clock of [`NodeFault::start_ms`].
pub(super) const LEAD_MS: u64 = 3000;
pub(super) const RANK_BYTES: usize = 120_000_000_000 / 512 / SCALE;
const WRITE_BYTES: usize = 1 << 20;
const MAX_DURATION_MS: u64 = 300_000;
const PARENT_NAME: &str = "checkpoints";
/// Older checkpoints are removed.
const RETAINED_COUNT: usize = 3;

pub struct CheckpointTimes {
    /// The index of the slowest rank.
    pub rank: usize,
    /// When that rank's last create, write, fsync and rename returned, since the barrier.
    pub step_times_ms: [u64; 4],
    /// Until the slowest rank had read its slices through another mount.
    pub restore_ms: u64,
    pub barrier_time_ms: u64,
    pub shard: ShardId,
    pub faults: Vec<NodeFault>,
    /// The requests and log messages of all processes during the checkpoint.
    pub event_counts: BTreeMap<String, u64>,
}

impl CheckpointTimes {
    pub fn get_duration_ms(&self) -> u64 {
        self.step_times_ms[3]
    }
}

impl fmt::Display for CheckpointTimes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [created, written, synced, renamed] = self.step_times_ms;
        write!(
            formatter,
            "{renamed} ms from {:.3} s on {} (rank {} created at {created}, written at {written}, synced at {synced}), restored in {} ms",
            self.barrier_time_ms as f64 / 1e3,
            self.shard,
            self.rank,
            self.restore_ms
        )?;
        self.faults.iter().try_for_each(|fault| {
            let start_ms = fault.start_ms as i64 - LEAD_MS as i64;
            write!(
                formatter,
                ", {:?} on node {} at {start_ms}",
                fault.kind, fault.node
            )
        })
    }
}

pub(super) fn create_parent_directory(cluster: &mut Cluster) {
    cluster.run_on_client(0, async |client| {
        let directory = describe_inode(&create_path(InodeId::ROOT, PARENT_NAME));
        client.create_directory(directory).await.unwrap();
    });
}

/// Resolves a path as the kernel does, which checks the permissions of each directory.
async fn resolve_path(client: &Client, names: &[&str]) -> Result<InodeId> {
    let mut inode = client.get_attributes(InodeId::ROOT).await?.inode;
    for name in names {
        inode = client.look_up(inode, name.to_string().into()).await?.inode;
    }
    Ok(inode)
}

fn format_directory_name(number: usize, job: usize) -> String {
    match job {
        0 => number.to_string(),
        _ => format!("{number}-{job}"),
    }
}

/// Yields the offset and the content of each call that transfers `range` of file `id`.
fn generate_transfers(id: u64, range: Range<usize>) -> impl Iterator<Item = (u64, Vec<u8>)> {
    (range.start / WRITE_BYTES..range.end.div_ceil(WRITE_BYTES)).map(move |index| {
        let offset = index * WRITE_BYTES;
        let length_bytes = WRITE_BYTES.min(range.end - offset);
        let mut content = generate_content(id ^ (index as u64) << 50, length_bytes);
        content.drain(..range.start.saturating_sub(offset));
        (offset.max(range.start) as u64, content)
    })
}

#[derive(Clone)]
struct Rank {
    client: Client,
    observer: Arc<Observer>,
    /// The kernel of each mount holds it for a whole create or rename.
    directory_lock: Arc<Mutex<()>>,
    index: usize,
    options: Arc<MainJobOptions>,
}

impl Rank {
    /// Lists the names of the rank's files in checkpoint `number`, which also select their contents.
    fn list_files(&self, number: usize) -> impl Iterator<Item = u64> + use<> {
        let first_id = (number << 40 | self.index << 20) as u64;
        first_id..first_id + self.options.files_per_rank as u64
    }

    fn get_file_bytes(&self) -> usize {
        (RANK_BYTES as f64 * self.options.size_factor) as usize / self.options.files_per_rank
    }

    fn count_ranks(&self) -> usize {
        self.options.rank_mount_count * self.options.ranks_per_mount
    }

    async fn resolve_directory(&self, number: usize) -> Result<InodeId> {
        let job = self.index * self.options.job_count / self.count_ranks();
        let name = format_directory_name(number, job);
        resolve_path(&self.client, &[PARENT_NAME, &name]).await
    }

    async fn create_file(&self, directory: InodeId, id: u64) -> Result<File> {
        let client = &self.client;
        if self.options.has_unnamed_files {
            let new_inode = describe_inode(&create_path(directory, ""));
            let file = client.create_file(new_inode, Access::ReadWrite).await?;
            // The kernel checks the permissions, and Python calls `fstat`.
            for _ in 0..2 {
                (client.get_attributes(file.get_cached_attributes().inode)).await?;
            }
            return Ok(file);
        }
        let path = create_path(directory, format!("{id}.tmp"));
        let guard = self.directory_lock.lock().await;
        assert_eq!(find_inode(client, &path).await?, None);
        // With ids, the mount answers the kernel at once, and the call waits outside the lock.
        let ids = client.take_reserved_ids(directory);
        let _guard = ids.is_none().then_some(guard);
        (client.create_file_with_ids(describe_inode(&path), Access::ReadWrite, ids)).await
    }

    async fn publish_file(&self, file: File, number: usize, id: u64) -> Result<()> {
        let client = &self.client;
        if self.options.has_unnamed_files {
            let (parent, name) = create_path(self.resolve_directory(number).await?, id);
            let inode = file.get_cached_attributes().inode;
            client
                .create_link(CreateLink {
                    parent,
                    name,
                    inode,
                })
                .await?;
            return file.close().await;
        }
        file.wait_for_rename_turn().await;
        file.close().await?;
        let directory = self.resolve_directory(number).await?;
        let source = create_path(directory, format!("{id}.tmp"));
        let target = create_path(directory, id);
        let _guard = self.directory_lock.lock().await;
        assert!(find_inode(client, &source).await?.is_some());
        assert_eq!(find_inode(client, &target).await?, None);
        let rename = RenameEntry {
            source_parent: directory,
            source_name: source.1,
            target_parent: directory,
            target_name: target.1,
            mode: RenameMode::Replace,
        };
        client.rename_entry(rename).await
    }

    async fn save_files(&self, number: usize) -> Result<[u64; 4]> {
        let mut times_ms = [0; 4];
        for id in self.list_files(number) {
            let directory = self.resolve_directory(number).await?;
            let file = self.create_file(directory, id).await?;
            times_ms[0] = self.observer.get_time_ms();
            for (offset, data) in generate_transfers(id, 0..self.get_file_bytes()) {
                file.write(WritePosition::At(offset), &data).await?;
            }
            times_ms[1] = self.observer.get_time_ms();
            file.sync_data().await?;
            times_ms[2] = self.observer.get_time_ms();
            self.publish_file(file, number, id).await?;
            times_ms[3] = self.observer.get_time_ms();
        }
        Ok(times_ms)
    }

    /// Reads and verifies the rank's slices of checkpoint `number`, and returns the time at which that
    /// ended. All ranks together read each byte once.
    async fn restore_slices(&self, number: usize) -> Result<u64> {
        let (slice_count, file_bytes) = (self.options.slice_count, self.get_file_bytes());
        for slice in 0..slice_count {
            let index = self.index + slice * self.count_ranks().div_ceil(slice_count);
            let writer = Self {
                index: index % self.count_ranks(),
                ..self.clone()
            };
            let directory = writer.resolve_directory(number).await?;
            let range = file_bytes * slice / slice_count..file_bytes * (slice + 1) / slice_count;
            for id in writer.list_files(number) {
                let file = open_path(&self.client, &create_path(directory, id)).await?;
                let file = file.unwrap_or_else(|| panic!("P2: file {id} does not exist"));
                assert_eq!(file.get_cached_attributes().size_bytes, file_bytes as u64);
                for (mut offset, content) in generate_transfers(id, range.clone()) {
                    for expected in content.chunks(self.options.read_bytes.get()) {
                        let actual = file.read(offset, expected.len()).await?.concat();
                        assert!(actual == expected, "P3: file {id} is wrong from {offset}");
                        offset += expected.len() as u64;
                    }
                }
            }
        }
        Ok(self.observer.get_time_ms())
    }

    /// Removes the rank's part of checkpoint `number`, if that is positive.
    async fn remove_files(&self, number: usize) -> Result<()> {
        if number > 0 {
            let directory = self.resolve_directory(number).await?;
            for id in self.list_files(number) {
                remove_path(&self.client, &create_path(directory, id), false).await?;
            }
        }
        Ok(())
    }

    async fn run_save(self, number: usize) -> Result<[u64; 4]> {
        match self.options.deletes_during_save {
            true => Ok(
                try_join(self.save_files(number), self.remove_files(number - 1))
                    .await?
                    .0,
            ),
            false => self.save_files(number).await,
        }
    }

    async fn run_restore(self, number: usize) -> Result<u64> {
        let end_time_ms = self.restore_slices(number).await?;
        if !self.options.deletes_during_save {
            (self.remove_files(number.saturating_sub(RETAINED_COUNT))).await?;
        }
        Ok(end_time_ms)
    }
}

impl MainJob {
    /// Runs `run` for all ranks. The ranks of mount I run on mount I + `mount_offset`.
    fn spawn_ranks<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        mount_offset: usize,
        run: impl Fn(Rank) -> F,
    ) -> Vec<JoinHandle<Vec<T>>> {
        let (options, cluster) = (Arc::new(self.options.clone()), &self.cluster);
        Vec::from_iter((0..options.rank_mount_count).map(|mount| {
            let client_index = (mount + mount_offset) % options.rank_mount_count;
            cluster.spawn_on_client(client_index, |client| {
                let directory_lock = Arc::<Mutex<()>>::default();
                let ranks = try_join_all((0..options.ranks_per_mount).map(|index| {
                    run(Rank {
                        client: client.clone(),
                        observer: cluster.observer.clone(),
                        directory_lock: directory_lock.clone(),
                        index: mount * options.ranks_per_mount + index,
                        options: options.clone(),
                    })
                }));
                run_for_requester(JOB_USER, async { ranks.await.expect("a rank's call") })
            })
        }))
    }

    /// Saves a checkpoint under the faults that `choose_faults` returns for the cluster's status and
    /// the checkpoint's shard. Then verifies it on other mounts, and ends the faults.
    pub fn save_checkpoint(
        &mut self,
        choose_faults: impl FnOnce(&ClusterStatus, ShardId) -> Vec<NodeFault>,
    ) -> CheckpointTimes {
        self.checkpoint_count += 1;
        let (number, job_count) = (self.checkpoint_count, self.options.job_count);
        let shard = self.cluster.run_on_client(0, async move |client| {
            let parent = resolve_path(&client, &[PARENT_NAME]).await.unwrap();
            let mut shards = Vec::new();
            for job in 0..job_count {
                let path = create_path(parent, format_directory_name(number, job));
                let directory = client.create_directory(describe_inode(&path)).await;
                shards.push(directory.unwrap().inode.shard());
            }
            shards[0]
        });
        let faults = choose_faults(&self.get_status(), shard);
        let observer = self.cluster.observer.clone();
        let start_time_ms = observer.get_time_ms();
        let timeout_ms = (MAX_DURATION_MS as f64 * self.options.size_factor.max(1.0)) as u64;
        let run_until = |cluster: &mut Cluster, is_done: &dyn Fn() -> bool| {
            while !is_done() {
                let elapsed_ms = observer.get_time_ms() - start_time_ms;
                assert!(elapsed_ms < timeout_ms, "no progress under {faults:?}");
                (faults.iter()).for_each(|fault| fault.update_fault(cluster, elapsed_ms));
                cluster.run_step();
            }
        };
        let barrier_time_ms = start_time_ms + LEAD_MS;
        run_until(&mut self.cluster, &|| {
            observer.get_time_ms() == barrier_time_ms
        });
        tracing::info!(number, %shard, ?faults, "starting a checkpoint");
        let earlier_counts = observer.get_event_counts();
        let tasks = self.spawn_ranks(0, |rank| rank.run_save(number));
        run_until(&mut self.cluster, &|| {
            tasks.iter().all(JoinHandle::is_finished)
        });
        let mut event_counts = observer.get_event_counts();
        event_counts.retain(|name, count| {
            *count -= earlier_counts.get(name).unwrap_or(&0);
            *count > 0
        });
        tracing::info!(number, "saved a checkpoint");
        let (rank, times_ms) = (tasks.into_iter())
            .flat_map(|task| self.cluster.wait_for_task("a rank", task))
            .enumerate()
            .max_by_key(|(_, times_ms)| times_ms[3])
            .expect("there are ranks");
        self.cluster.run_for(std::time::Duration::from_millis(super::knob("DELAY") as u64));
        tracing::info!(target: "shinglefs_x", "restore");
        let restore_time_ms = observer.get_time_ms();
        let tasks = self.spawn_ranks(1, |rank| rank.run_restore(number));
        run_until(&mut self.cluster, &|| {
            tasks.iter().all(JoinHandle::is_finished)
        });
        let end_time_ms = (tasks.into_iter())
            .flat_map(|task| self.cluster.wait_for_task("a restore", task))
            .fold(restore_time_ms, u64::max);
        (faults.iter()).for_each(|fault| fault.end_fault(&mut self.cluster));
        CheckpointTimes {
            rank,
            step_times_ms: times_ms.map(|time_ms| time_ms - barrier_time_ms),
            restore_ms: end_time_ms - restore_time_ms,
            barrier_time_ms,
            shard,
            faults,
            event_counts,
        }
    }
}
