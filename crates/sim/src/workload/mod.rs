//! The applications that run on the clients, and the model of what they were promised.
//!
//! An operation enters the model before it is sent, and is marked as complete when it returns. An
//! operation that is cancelled, or loses its client or its session, stays in doubt: it may take effect
//! at any later time, or never. One that fails with a `FileError` has no later effect.

mod append_log;
mod ballast;
mod cached_reads;
mod checkpoint;
mod conditions;
mod locked_file;
mod mapped_file;
mod name_race;
mod namespace;
pub mod probe;
pub mod tenant;
mod versions;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use shinglefs_client::Client;
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::{Error, InodeId, Result, ShardId};
use tokio::time::sleep;

use self::conditions::Conditions;
use crate::audit::Auditor;
use crate::files::{Path, create_path, describe_inode, list_directory, remove_path, verify_credit};
use crate::kinds::WorkloadKind;
use crate::platform::observer::Observer;
use crate::profile::{Profile, choose_value};

const DIRECTORY_COUNT: usize = 4;

pub struct Model {
    pub conditions: Mutex<Conditions>,
    pub profile: Profile,
    observer: Arc<Observer>,
    auditor: Auditor,
    /// Directories that never move, on random shards.
    directories: Vec<InodeId>,
    slots: Vec<checkpoint::Slot>,
    logs: Vec<append_log::Log>,
    locked_files: Vec<locked_file::LockedFile>,
    mapped_file: mapped_file::MappedFile,
    moving_entries: Vec<namespace::MovingEntry>,
    versioned_entries: [cached_reads::VersionedEntry; 2],
}

/// One task of one client.
pub struct Application {
    client: Client,
    host_index: usize,
    generator: ChaCha8Rng,
    model: Arc<Model>,
}

/// Takes a random shard, so that most operations span shards.
async fn create_directory(client: &Client, path: &Path) -> Result<InodeId> {
    let cluster = client.cluster();
    let index = cluster.environment().generate_u64() % cluster.get_map().shards.len() as u64;
    let creation = client.create_directory_on(describe_inode(path), ShardId(index as u16));
    Ok(creation.await?.inode)
}

impl Model {
    pub async fn create(
        client: &Client,
        profile: Profile,
        observer: Arc<Observer>,
        auditor: Auditor,
    ) -> Result<Arc<Self>> {
        let mut directories = Vec::new();
        for index in 0..DIRECTORY_COUNT {
            let path = create_path(InodeId::ROOT, format!("directory-{index}"));
            directories.push(create_directory(client, &path).await?);
        }
        let get_path = |prefix: &str, index: usize| {
            create_path(
                directories[index % DIRECTORY_COUNT],
                format!("{prefix}-{index}"),
            )
        };
        let create_file = async |path: Path| {
            let attributes = client
                .create_node(describe_inode(&path), FileKind::Regular, 0)
                .await?;
            Ok::<_, Error>(attributes.inode)
        };
        let (mut logs, mut locked_files, mut moving_entries) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..2 {
            logs.push(append_log::Log::new(
                create_file(get_path("log", index)).await?,
            ));
            let inode = create_file(get_path("locked", index + 2)).await?;
            locked_files.push(locked_file::LockedFile::new(inode, index == 0));
        }
        for index in 0..6 {
            let (path, is_directory) = (get_path("moving", index), index < 4);
            let inode = if is_directory {
                create_directory(client, &path).await?
            } else {
                create_file(path.clone()).await?
            };
            moving_entries.push(namespace::MovingEntry::new(inode, is_directory, path));
        }
        let inode = create_file(get_path("mapped", 1)).await?;
        let mapped_file = mapped_file::MappedFile::create(client, inode).await?;
        let versioned_entries =
            ["cached-file", "cached-directory"].map(cached_reads::VersionedEntry::new);
        create_file(versioned_entries[0].get_path(&directories, 0)).await?;
        create_directory(client, &versioned_entries[1].get_path(&directories, 0)).await?;
        let slots = (0..profile.slot_count)
            .map(|index| checkpoint::Slot::new(get_path("slot", index)))
            .collect();
        Ok(Arc::new(Self {
            conditions: Mutex::default(),
            profile,
            observer,
            auditor,
            directories,
            slots,
            logs,
            locked_files,
            mapped_file,
            moving_entries,
            versioned_entries,
        }))
    }

    /// Runs the profile's workloads until `is_stopping` is set, and then closes the client.
    pub async fn run_workloads(self: Arc<Self>, client: Client, host_index: usize) {
        let create_application = || Application::new(client.clone(), host_index, self.clone());
        let start_ms = self.observer.get_time_ms();
        let mut tasks = tokio::task::JoinSet::new();
        for &kind in &self.profile.workloads {
            tasks.spawn(create_application().repeat_workload(Some(kind)));
        }
        if self.profile.is_filling && host_index == self.profile.cluster.node_count {
            tasks.spawn(create_application().repeat_workload(None));
        }
        tasks.join_all().await;
        create_application().close_client(start_ms).await;
    }

    /// On an idle, healthy cluster: compares every file and name with the model.
    pub async fn verify_contents(self: Arc<Self>, client: Client, host_index: usize) -> Result<()> {
        let mut application = Application::new(client.clone(), host_index, self.clone());
        for slot in &self.slots {
            application.verify_slot(slot, Duration::ZERO).await?;
        }
        for log in &self.logs {
            application.verify_log(log).await?;
        }
        for file in &self.locked_files {
            application.modify_locked_file(file, 0).await?;
        }
        self.mapped_file.read_content(&client).await?;
        let entries = list_tree(&client, InodeId::ROOT).await?;
        self.moving_entries
            .iter()
            .for_each(|entry| entry.verify_listing(&entries));
        Ok(())
    }
}

/// Lists every entry below `top`, parents first.
async fn list_tree(client: &Client, top: InodeId) -> Result<Vec<(Path, InodeId, FileKind)>> {
    let (mut entries, mut directories) = (Vec::new(), vec![top]);
    while let Some(directory) = directories.pop() {
        for entry in list_directory(client, directory).await? {
            if entry.target.kind == FileKind::Directory {
                directories.push(entry.target.inode);
            }
            entries.push((
                (directory, entry.name),
                entry.target.inode,
                entry.target.kind,
            ));
        }
    }
    Ok(entries)
}

pub async fn remove_tree(client: &Client, top: InodeId) -> Result<()> {
    for (path, _, kind) in list_tree(client, top).await?.iter().rev() {
        remove_path(client, path, *kind == FileKind::Directory).await?;
    }
    Ok(())
}

impl Application {
    fn new(client: Client, host_index: usize, model: Arc<Model>) -> Self {
        let generator = client.cluster().environment().create_generator();
        Self {
            client,
            host_index,
            generator,
            model,
        }
    }

    /// `None` fills the cluster.
    async fn repeat_workload(mut self, kind: Option<WorkloadKind>) {
        while !self.model.conditions.lock().is_stopping {
            // A dropped lock holder would keep its lock, and a dropped filler its files.
            let is_cancellable = kind.is_some_and(|kind| kind != WorkloadKind::LockedFile);
            let timeout = if is_cancellable && self.generator.random_bool(0.04) {
                self.generate_delay(200)
            } else {
                Duration::MAX
            };
            let start_ms = self.get_time_ms();
            let operation = async {
                match kind {
                    Some(WorkloadKind::Checkpoint) => self.run_checkpoint().await,
                    Some(WorkloadKind::SlowReader) => self.run_slow_reader().await,
                    Some(WorkloadKind::AppendLog) => self.run_append_log().await,
                    Some(WorkloadKind::LockedFile) => self.run_locked_file().await,
                    Some(WorkloadKind::Rename) => self.run_rename().await,
                    Some(WorkloadKind::Link) => self.run_link().await,
                    Some(WorkloadKind::NameRace) => self.run_name_race().await,
                    Some(WorkloadKind::MappedFile) => self.run_mapped_file().await,
                    Some(WorkloadKind::CachedReads) => self.run_cached_reads().await,
                    Some(WorkloadKind::Probe) => self.run_probe().await,
                    Some(WorkloadKind::Versions) => self.run_versions().await,
                    None => self.run_fill().await,
                }
            };
            match tokio::time::timeout(timeout, operation).await {
                Ok(Ok(())) => self.model.observer.count_event("application operation"),
                Ok(Err(error))
                    if kind == Some(WorkloadKind::LockedFile)
                        && self.is_lost_lock_conflict(start_ms, &error) => {}
                Ok(Err(error)) => {
                    self.check_error(&format!("workload {kind:?}"), start_ms, &error)
                        .await
                }
                Err(_) => self
                    .model
                    .observer
                    .count_event("application operation cancelled"),
            }
            sleep(self.generate_delay(self.model.profile.max_idle_ms)).await;
        }
    }

    /// That reports every write that the client has dropped since `start_ms`.
    async fn close_client(&self, start_ms: u64) {
        let mut result = self.client.close().await;
        // A store to a mapped page has no credit before its write-back.
        if !(self.model.profile.workloads).contains(&WorkloadKind::MappedFile) {
            result = verify_credit(result);
        }
        let has_locks = (self.model.profile.workloads).contains(&WorkloadKind::LockedFile);
        if let Err(error) = result
            && !(has_locks && self.is_lost_lock_conflict(start_ms, &error))
        {
            self.check_error("closing the client", start_ms, &error)
                .await;
        }
    }

    fn get_time_ms(&self) -> u64 {
        self.model.observer.get_time_ms()
    }

    fn generate_id(&self) -> u64 {
        self.model.observer.generate_id()
    }

    fn generate_delay(&mut self, max_delay_ms: u64) -> Duration {
        Duration::from_millis(self.generator.random_range(0..=max_delay_ms))
    }

    /// Returns a length of at least 8 bytes, with more weight on short ones.
    fn generate_length(&mut self, max_bytes: usize) -> usize {
        let divisor = choose_value(&mut self.generator, &[1, 1, 4, 64]);
        8 + self.generator.random_range(0..=max_bytes / divisor)
    }

    fn choose_item<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.generator.random_range(0..items.len())]
    }

    /// Returns an unused name in a random directory.
    fn generate_path(&mut self, prefix: &str) -> Path {
        let parent = choose_value(&mut self.generator, &self.model.directories);
        create_path(parent, format!("{prefix}-{}", self.generate_id()))
    }
}
