//! Copies a directory tree or a tar stream into the filesystem, thousands of entries at once.
//!
//! Invariants:
//! - An entry gets its modification time last, so a repeated import skips only complete entries.
//! - An existing entry is replaced only by a complete one, and no name outside the destination changes.

mod directories;
mod directory_source;
mod entry;
mod tar_source;
mod writer;

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use futures::future::{BoxFuture, Shared, join_all};
use futures::{FutureExt, Stream, StreamExt};
use shinglefs_client::Client;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::session::MAX_PENDING_MUTATION_COUNT;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use directories::{Directories, create_or_find_directory, find_directory};
pub use directory_source::{read_directory, sum_file_sizes};
pub use entry::SourceEntry;
use entry::{BUFFERED_CHUNK_COUNT, CHUNK_BYTES, Content, EntryAttributes};
pub use tar_source::read_archive;
use writer::EntryWriter;

/// Concurrent entries share stripes and commits. A session limits its pending mutations.
const MAX_TASK_COUNT: usize = MAX_PENDING_MUTATION_COUNT as usize * 3 / 4;
/// The chunks that were read from the source, and are not in the client's write buffer yet.
const MAX_BUFFERED_BYTES: u64 = 512 << 20;
const SOURCE_QUEUE_LENGTH: usize = 64;
const DEFAULT_DIRECTORY_MODE: u16 = 0o755;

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

fn read_next_chunk(
    reader: &mut impl std::io::Read,
    remaining_bytes: u64,
) -> std::io::Result<bytes::Bytes> {
    let mut chunk = vec![0; CHUNK_BYTES.min(remaining_bytes) as usize];
    reader.read_exact(&mut chunk)?;
    Ok(chunk.into())
}

/// Finds or creates the directory `path`, which starts at the filesystem's root. Its parent must exist.
pub async fn open_destination(client: &Client, path: &Path) -> Result<InodeId> {
    let path = tar_source::normalize_path(path)?;
    let parent = find_directory(client, InodeId::ROOT, path.parent().unwrap_or(&path)).await?;
    Ok(create_or_find_directory(client, parent, &path, DEFAULT_DIRECTORY_MODE).await?)
}

struct Importer<F> {
    writer: EntryWriter,
    directories: Directories,
    /// Each returns its path, its share of `buffered_bytes` and its outcome.
    tasks: JoinSet<(PathBuf, u64, Outcome)>,
    /// The end of the last unfinished task of each path.
    completions: HashMap<PathBuf, Shared<BoxFuture<'static, ()>>>,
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
        writer: EntryWriter {
            client: client.clone(),
            is_verified,
            start_time: client.get_time(),
        },
        directories: Directories::new(client.clone(), destination),
        tasks: JoinSet::new(),
        completions: HashMap::new(),
        buffered_bytes: 0,
        report_outcome,
    };
    // They are applied last, since each new entry changes its directory's times.
    let mut directory_attributes = HashMap::new();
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
        match entry {
            Some(Ok(SourceEntry {
                path,
                content: Content::Directory,
                attributes,
            })) => {
                drop(importer.directories.request_parent(&path));
                drop(
                    importer
                        .directories
                        .request_directory(&path, attributes.mode),
                );
                directory_attributes.insert(path, attributes);
            }
            Some(Ok(entry)) => importer.start_entry(entry),
            Some(Err(error)) => (importer.report_outcome)(Outcome::Failed(error))?,
            None => break,
        }
    }
    importer.finish_tasks().await?;
    for (path, attributes) in directory_attributes {
        importer.wait_for_capacity().await?;
        importer.start_directory(path, attributes);
    }
    importer.finish_tasks().await
}

impl<F: FnMut(Outcome) -> Result<()>> Importer<F> {
    fn start_entry(&mut self, entry: SourceEntry) {
        let (path, size_bytes) = (entry.path.clone(), entry.content.size_bytes());
        let paths = match &entry.content {
            Content::HardLink { target } => [&path, target],
            _ => [&path, &path],
        };
        let [parent, link_parent] = paths.map(|path| self.directories.request_parent(path));
        let predecessors = paths.map(|path| self.completions.get(path).cloned());
        let ((guard, completion), writer) = (oneshot::channel::<()>(), self.writer.clone());
        self.completions
            .insert(path.clone(), completion.map(drop).boxed().shared());
        self.start_task(
            path,
            size_bytes.min(BUFFERED_CHUNK_COUNT as u64 * CHUNK_BYTES),
            async move {
                let _guard = guard;
                join_all(predecessors.into_iter().flatten()).await;
                Ok(
                    match writer.write_entry(entry, parent, link_parent).await? {
                        true => Outcome::Copied { size_bytes },
                        false => Outcome::Skipped { size_bytes },
                    },
                )
            },
        );
    }

    fn start_directory(&mut self, path: PathBuf, attributes: EntryAttributes) {
        let (writer, inode) = (
            self.writer.clone(),
            self.directories.request_directory(&path, attributes.mode),
        );
        self.start_task(path, 0, async move {
            // All users depend on the owner and the mode of the filesystem's root.
            match inode.await? {
                InodeId::ROOT => {}
                inode => writer.set_attributes(inode, &attributes).await?,
            }
            Ok(Outcome::Directory)
        });
    }

    fn start_task(
        &mut self,
        path: PathBuf,
        buffered_bytes: u64,
        task: impl Future<Output = Result<Outcome>> + Send + 'static,
    ) {
        self.buffered_bytes += buffered_bytes;
        self.tasks.spawn(task.map(move |result| {
            let result = result.with_context(|| format!("cannot import {path:?}"));
            (path, buffered_bytes, result.unwrap_or_else(Outcome::Failed))
        }));
    }

    async fn finish_task(&mut self) -> Result<()> {
        let (path, buffered_bytes, outcome) =
            self.tasks.join_next().await.expect("a task is running")?;
        self.buffered_bytes -= buffered_bytes;
        let has_ended = |completion: &Shared<_>| {
            tokio::task::unconstrained(completion.clone())
                .now_or_never()
                .is_some()
        };
        if self.completions.get(&path).is_some_and(has_ended) {
            self.completions.remove(&path);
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
