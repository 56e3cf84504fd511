//! One checkpoint: each rank makes the calls that the kernel sends for create, write, fsync and rename.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use futures::future::try_join_all;
use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_protocol::cluster::ClusterStatus;
use shinglefs_protocol::file::{CreateLink, RenameEntry, RenameMode};
use shinglefs_protocol::{InodeId, Result, ShardId};
use shinglefs_rpc::run_for_requester;
use tokio::sync::Mutex;
use tokio::task::JoinHandle;

use super::MainJob;
use super::competitor::JOB_USER;
use super::options::SCALE;
use crate::files::{
    create_path, describe_inode, find_inode, generate_content, read_file, remove_path,
};
use crate::platform::observer::Observer;
use crate::{Cluster, NodeFault};

/// The time of the barrier, on the clock of [`NodeFault::start_ms`].
pub(super) const LEAD_MS: u64 = 3000;
const RANK_BYTES: usize = 120_000_000_000 / 512 / SCALE;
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
            "{renamed} ms from {:.3} s on {} (rank {} created at {created}, written at {written}, synced at {synced})",
            self.barrier_time_ms as f64 / 1e3,
            self.shard,
            self.rank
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

#[derive(Clone)]
struct Rank {
    client: Client,
    observer: Arc<Observer>,
    /// The kernel of each mount holds it for a whole create or rename.
    directory_lock: Arc<Mutex<()>>,
    index: usize,
    file_count: usize,
    has_unnamed_files: bool,
}

impl Rank {
    /// Lists the names of the rank's files in checkpoint `number`, which also select their contents.
    fn list_files(&self, number: usize) -> impl Iterator<Item = u64> + use<> {
        let first_id = (number << 40 | self.index << 20) as u64;
        first_id..first_id + self.file_count as u64
    }

    async fn resolve_directory(&self, number: usize) -> Result<InodeId> {
        resolve_path(&self.client, &[PARENT_NAME, &number.to_string()]).await
    }

    async fn create_file(&self, directory: InodeId, id: u64) -> Result<File> {
        let client = &self.client;
        if self.has_unnamed_files {
            let new_inode = describe_inode(&create_path(directory, ""));
            let file = client.create_file(new_inode, Access::ReadWrite).await?;
            // The kernel checks the permissions, and Python calls `fstat`.
            for _ in 0..2 {
                (client.get_attributes(file.get_cached_attributes().inode)).await?;
            }
            return Ok(file);
        }
        let path = create_path(directory, format!("{id}.tmp"));
        let _guard = self.directory_lock.lock().await;
        assert_eq!(find_inode(client, &path).await?, None);
        (client.create_file(describe_inode(&path), Access::ReadWrite)).await
    }

    async fn publish_file(&self, file: File, number: usize, id: u64) -> Result<()> {
        let client = &self.client;
        if self.has_unnamed_files {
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
            let content = generate_content(id, RANK_BYTES / self.file_count);
            for (offset, data) in (0..).step_by(WRITE_BYTES).zip(content.chunks(WRITE_BYTES)) {
                file.write(WritePosition::At(offset), data).await?;
            }
            times_ms[1] = self.observer.get_time_ms();
            file.sync_data().await?;
            times_ms[2] = self.observer.get_time_ms();
            self.publish_file(file, number, id).await?;
            times_ms[3] = self.observer.get_time_ms();
        }
        Ok(times_ms)
    }

    /// Verifies the rank's part of checkpoint `number`, and removes that of the one that it replaces.
    async fn verify_and_retire(&self, number: usize) -> Result<()> {
        let directory = self.resolve_directory(number).await?;
        for id in self.list_files(number) {
            let content = read_file(&self.client, &create_path(directory, id)).await?;
            let expected = generate_content(id, RANK_BYTES / self.file_count);
            assert!(content == expected, "P3: file {id} has wrong bytes");
        }
        if number > RETAINED_COUNT {
            let directory = self.resolve_directory(number - RETAINED_COUNT).await?;
            for id in self.list_files(number - RETAINED_COUNT) {
                remove_path(&self.client, &create_path(directory, id), false).await?;
            }
        }
        Ok(())
    }
}

impl MainJob {
    /// Runs `run` for all ranks. The ranks of mount I run on mount I + `mount_offset`.
    fn spawn_ranks<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        mount_offset: usize,
        run: impl Fn(Rank) -> F,
    ) -> Vec<JoinHandle<Vec<T>>> {
        let (options, cluster) = (&self.options, &self.cluster);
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
                        file_count: options.files_per_rank,
                        has_unnamed_files: options.has_unnamed_files,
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
        let number = self.checkpoint_count;
        let shard = self.cluster.run_on_client(0, async move |client| {
            let parent = resolve_path(&client, &[PARENT_NAME]).await.unwrap();
            let directory = describe_inode(&create_path(parent, number));
            client
                .create_directory(directory)
                .await
                .unwrap()
                .inode
                .shard()
        });
        let faults = choose_faults(&self.get_status(), shard);
        let observer = self.cluster.observer.clone();
        let start_time_ms = observer.get_time_ms();
        let run_until = |cluster: &mut Cluster, is_done: &dyn Fn() -> bool| {
            while !is_done() {
                let elapsed_ms = observer.get_time_ms() - start_time_ms;
                assert!(elapsed_ms < MAX_DURATION_MS, "no progress under {faults:?}");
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
        let tasks = self.spawn_ranks(0, |rank| async move { rank.save_files(number).await });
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
        let tasks = self.spawn_ranks(
            1,
            |rank| async move { rank.verify_and_retire(number).await },
        );
        run_until(&mut self.cluster, &|| {
            tasks.iter().all(JoinHandle::is_finished)
        });
        for task in tasks {
            self.cluster.wait_for_task("a verification", task);
        }
        (faults.iter()).for_each(|fault| fault.end_fault(&mut self.cluster));
        CheckpointTimes {
            rank,
            step_times_ms: times_ms.map(|time_ms| time_ms - barrier_time_ms),
            barrier_time_ms,
            shard,
            faults,
            event_counts,
        }
    }
}
