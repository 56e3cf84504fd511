//! Copies a directory tree or a tar stream into the filesystem, thousands of entries at once.
//!
//! Invariants:
//! - A file gets its name when it is complete and verified. Any other entry gets its modification
//!   time last, so a repeated import skips only complete entries.
//! - The entries that use one path, also as the target of a hard link, take effect in source order.
//! - An existing entry is replaced only by a complete one, and no name outside the destination changes.

mod acl;
mod chunks;
mod directories;
mod directory_source;
mod duplicate;
mod entry;
mod export;
mod names;
mod path_order;
mod removals;
mod tar_header;
mod tar_members;
mod tar_source;
mod writer;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use futures::{FutureExt, Stream, StreamExt};
use shinglefs_client::Client;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::session::MAX_PENDING_MUTATION_COUNT;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use directories::{Directories, create_or_find_directory, find_directory, update_directory};
pub use directory_source::{read_directory, sum_file_sizes};
pub use duplicate::duplicate_file;
pub use entry::SourceEntry;
use entry::{BUFFERED_CHUNK_COUNT, CHUNK_BYTES, Content};
pub use export::{ExportSummary, Manifests, export_tree};
use path_order::PathOrder;
pub use tar_source::read_archive;
use writer::EntryWriter;

/// Concurrent entries share stripes and commits. A session limits its pending mutations.
const MAX_TASK_COUNT: usize = MAX_PENDING_MUTATION_COUNT as usize * 3 / 4;
/// The chunks that were read from the source, and are not in the client's write buffer yet.
const MAX_BUFFERED_BYTES: u64 = 512 << 20;
const SOURCE_QUEUE_LENGTH: usize = 64;

/// What has become of one entry.
pub enum Outcome {
    Copied { size_bytes: u64 },
    Skipped { size_bytes: u64 },
    Directory,
    Failed(anyhow::Error),
}

fn create_channel<T>(capacity: usize) -> (mpsc::Sender<T>, impl Stream<Item = T>) {
    let (sender, mut receiver) = mpsc::channel(capacity);
    (
        sender,
        futures::stream::poll_fn(move |context| receiver.poll_recv(context)),
    )
}

/// Finds or creates the directory `path`, which starts at the filesystem's root. Its parent must exist.
pub async fn open_destination(client: &Client, path: &Path) -> Result<InodeId> {
    let path = tar_source::normalize_path(path)?;
    let parent = find_directory(client, InodeId::ROOT, path.parent().unwrap_or(&path)).await?;
    Ok(create_or_find_directory(client, parent, &path).await?)
}

/// Finds the directory `path`, which starts at the filesystem's root.
pub async fn open_source(client: &Client, path: &Path) -> Result<InodeId> {
    Ok(find_directory(client, InodeId::ROOT, &tar_source::normalize_path(path)?).await?)
}

struct Importer<F> {
    writer: EntryWriter,
    directories: Directories,
    /// Each returns the paths that it used, its share of `buffered_bytes` and its outcome.
    tasks: JoinSet<(Vec<PathBuf>, u64, Outcome)>,
    order: PathOrder,
    buffered_bytes: u64,
    report_outcome: F,
}

/// Imports `entries` below `destination`. If `is_verified`, each file is read back and compared.
/// A failed entry ends the import only if `report_outcome` returns an error.
pub async fn import_entries(
    client: &Client,
    entries: impl Stream<Item = Result<SourceEntry>>,
    destination: InodeId,
    is_verified: bool,
    report_outcome: impl FnMut(Outcome) -> Result<()>,
) -> Result<()> {
    let mut importer = Importer {
        writer: EntryWriter::new(client.clone(), destination, is_verified),
        directories: Directories::new(client.clone(), destination),
        tasks: JoinSet::new(),
        order: PathOrder::default(),
        buffered_bytes: 0,
        report_outcome,
    };
    let mut is_source_complete = true;
    let (mut first_clamped_path, mut clamped_count) = (None, 0_u64);
    let mut entries = std::pin::pin!(entries);
    loop {
        importer.wait_for_capacity().await?;
        let entry = tokio::select! {
            entry = entries.next() => entry,
            result = importer.finish_task(), if !importer.tasks.is_empty() => {
                result?;
                continue;
            }
        };
        if let Some(Ok(entry)) = &entry
            && entry.attributes.has_clamped_time()
        {
            first_clamped_path.get_or_insert_with(|| entry.path.clone());
            clamped_count += 1;
        }
        match entry {
            Some(Ok(entry)) if matches!(entry.content, Content::Directory { .. }) => {
                importer.start_directory(entry)
            }
            Some(Ok(entry)) => importer.start_entry(entry),
            Some(Err(error)) => {
                is_source_complete = false;
                (importer.report_outcome)(Outcome::Failed(error))?;
            }
            None => break,
        }
    }
    importer.finish_tasks().await?;
    // Each new entry has changed its directory's times.
    for (path, directory) in importer.directories.take_directories() {
        importer.wait_for_capacity().await?;
        // The directory stays private if its description may have been lost.
        if directory.attributes.is_none()
            && !(is_source_complete && importer.order.get_completion(&path).await)
        {
            continue;
        }
        let client = client.clone();
        importer.start_task(vec![path], 0, async move {
            // The entry that requested the directory has reported its error.
            if let Ok(inode) = directory.inode.await {
                update_directory(&client, inode, directory.attributes.as_ref()).await?;
            }
            Ok(Outcome::Directory)
        });
    }
    importer.finish_tasks().await?;
    // One error for all, so that the limit on errors does not keep their data out.
    first_clamped_path.map_or(Ok(()), |path| {
        (importer.report_outcome)(Outcome::Failed(anyhow!(
            "the times of {clamped_count} entries, first of {path:?}, were clamped to the years 1677 to 2262"
        )))
    })
}

impl<F: FnMut(Outcome) -> Result<()>> Importer<F> {
    fn start_entry(&mut self, entry: SourceEntry) {
        let (mut paths, size_bytes) = (vec![entry.path.clone()], entry.content.size_bytes());
        let parent = self.directories.request_parent(&entry.path, &self.order);
        let directory_request = self.directories.get_request(&entry.path);
        let target_task = match &entry.content {
            Content::HardLink { target } if *target != entry.path => {
                paths.push(target.clone());
                Some(self.order.add_task(target))
            }
            _ => None,
        };
        let ((predecessor, sender), writer) =
            (self.order.add_task(&entry.path), self.writer.clone());
        let buffered_bytes =
            (entry.content.count_data_bytes()).min(BUFFERED_CHUNK_COUNT as u64 * CHUNK_BYTES);
        self.start_task(paths, buffered_bytes, async move {
            let (target_completion, target_sender) = target_task.unzip();
            let is_target_imported = target_completion.unwrap_or(predecessor.clone()).await;
            predecessor.await;
            join_all(directory_request).await;
            let write = async {
                let parent = parent.await?;
                if let Content::HardLink { target } = &entry.content {
                    ensure!(is_target_imported, "its link target {target:?} has failed");
                }
                writer.write_entry(entry, parent).await
            };
            let result = write.await;
            // A receiver is gone only if the import has stopped.
            let _ = target_sender.map(|sender| sender.send(is_target_imported));
            let _ = sender.send(result.is_ok());
            Ok(match result? {
                true => Outcome::Copied { size_bytes },
                false => Outcome::Skipped { size_bytes },
            })
        });
    }

    fn start_directory(&mut self, entry: SourceEntry) {
        let Content::Directory { kept_names } = entry.content else {
            unreachable!("the caller has checked it");
        };
        let request = (self.directories).request_directory(
            &entry.path,
            entry.attributes,
            kept_names,
            &self.order,
        );
        self.start_task(vec![entry.path], 0, async move {
            request.await?;
            Ok(Outcome::Directory)
        });
    }

    /// The first of `paths` is that of the entry.
    fn start_task(
        &mut self,
        paths: Vec<PathBuf>,
        buffered_bytes: u64,
        task: impl Future<Output = Result<Outcome>> + Send + 'static,
    ) {
        self.buffered_bytes += buffered_bytes;
        self.tasks.spawn(task.map(move |result| {
            let result = result.with_context(|| format!("cannot import {:?}", paths[0]));
            (
                paths,
                buffered_bytes,
                result.unwrap_or_else(Outcome::Failed),
            )
        }));
    }

    async fn finish_task(&mut self) -> Result<()> {
        let (paths, buffered_bytes, outcome) =
            self.tasks.join_next().await.expect("a task is running")?;
        self.buffered_bytes -= buffered_bytes;
        for path in &paths {
            self.order.remove_if_succeeded(path);
        }
        (self.report_outcome)(outcome)
    }

    async fn wait_for_capacity(&mut self) -> Result<()> {
        while self.tasks.len() >= MAX_TASK_COUNT || self.buffered_bytes >= MAX_BUFFERED_BYTES {
            self.finish_task().await?;
        }
        Ok(())
    }

    async fn finish_tasks(&mut self) -> Result<()> {
        while !self.tasks.is_empty() {
            self.finish_task().await?;
        }
        Ok(())
    }
}
