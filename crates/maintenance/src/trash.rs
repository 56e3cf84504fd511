//! Lists, restores and purges the trash of all shards. Needs admin credentials.
//!
//! Each entry is restored by its own transaction, parents first, and only into the directory that it
//! was removed from. So an interrupted restore leaves a valid tree, whose contents a second one completes.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use shinglefs_cluster::ClusterClient;
use shinglefs_protocol::file::{FileKind, Timestamp};
use shinglefs_protocol::trash::{ListTrash, PurgeTrash, RestoreEntry, TrashEntry};
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use shinglefs_session::Sessions;

use crate::query::{collect_pages, query_shard, read_directory};

const CONCURRENCY: usize = 256;
/// A longer pause separates two deletions. One `rm` pauses at most for a failover or a session's timeout.
const MAX_DELETION_PAUSE: Duration = Duration::from_secs(60);

pub struct RestoreRequest {
    /// An existing directory.
    pub directory: InodeId,
    /// The path of a removed entry below it. If empty, the contents of `directory` are restored.
    pub names: Vec<Bytes>,
    /// Replaces the last of `names`.
    pub new_name: Option<Bytes>,
    /// Of the removals inside a tree that are undone. `None` selects the last deletion.
    pub max_age: Option<Duration>,
}

#[derive(Debug, Default, PartialEq)]
pub struct RestoreSummary {
    pub restored_count: u64,
    /// Entries that were removed too early.
    pub skipped_count: u64,
    /// Relative to `RestoreRequest::directory`. An empty last name stands for purged entries.
    pub failures: Vec<(Vec<u8>, FileError)>,
}

/// Lists the entries of `parent`, and with `is_one_directory` unset those of its shard's later directories.
pub async fn list_trash(
    cluster: &ClusterClient,
    parent: InodeId,
    is_one_directory: bool,
) -> Result<Vec<TrashEntry>> {
    collect_pages(cluster, usize::MAX, |last: Option<&TrashEntry>| ListTrash {
        after: last.map_or((parent, 0), |entry| (entry.parent, entry.time_ns)),
        is_one_directory,
    })
    .await
}

pub async fn purge_trash(cluster: &ClusterClient) -> Result<()> {
    let calls =
        (cluster.get_map().list_shards()).map(|shard| query_shard(cluster, PurgeTrash { shard }));
    try_join_all(calls).await.map(drop)
}

/// Returns the last removed entry of each name that `directory` lacks, and the subdirectories of both kinds.
async fn list_missing_entries(
    cluster: &ClusterClient,
    directory: InodeId,
) -> Result<(Vec<TrashEntry>, Vec<Subdirectory>)> {
    let removed = list_trash(cluster, directory, true).await?.into_iter();
    let mut missing = BTreeMap::from_iter(removed.map(|entry| (entry.name.clone(), entry)));
    let mut children = Vec::new();
    for entry in read_directory(cluster, directory)
        .await?
        .into_iter()
        .flat_map(|found| found.1.entries)
    {
        missing.remove(&entry.name);
        children.push((entry.target, entry.name));
    }
    children.extend(
        missing
            .values()
            .map(|entry| (entry.target, entry.name.clone())),
    );
    let subdirectories = (children.into_iter())
        .filter(|(target, _)| target.kind == FileKind::Directory)
        .map(|(target, name)| (target.inode, (directory, name)));
    Ok((missing.into_values().collect(), subdirectories.collect()))
}

/// A directory, with its parent and name.
type Subdirectory = (InodeId, (InodeId, Bytes));

/// Returns the first time of the last run without a long pause.
fn find_deletion_start(mut times_ns: Vec<u64>) -> u64 {
    times_ns.sort_unstable();
    let mut runs = times_ns
        .chunk_by(|first, second| Duration::from_nanos(second - first) <= MAX_DELETION_PAUSE);
    runs.next_back().map_or(0, |run| run[0])
}

#[derive(Default)]
struct RestorePlan {
    /// By depth.
    levels: Vec<Vec<TrashEntry>>,
    locations: BTreeMap<InodeId, (InodeId, Bytes)>,
    skipped_count: u64,
}

impl RestorePlan {
    async fn load(cluster: &ClusterClient, request: RestoreRequest) -> Result<Self> {
        let (mut plan, mut directories) = (Self::default(), vec![request.directory]);
        for (index, name) in request.names.iter().enumerate() {
            let parent = directories.pop().ok_or(FileError::NotFound)?;
            let mut entries = list_trash(cluster, parent, true).await?.into_iter();
            let mut entry = entries
                .rfind(|entry| entry.name == name)
                .ok_or(FileError::NotFound)?;
            if index + 1 == request.names.len() {
                entry.name = request.new_name.clone().unwrap_or(entry.name);
            }
            plan.locations
                .insert(entry.target.inode, (parent, entry.name.clone()));
            directories
                .extend((entry.target.kind == FileKind::Directory).then_some(entry.target.inode));
            plan.levels.push(vec![entry]);
        }
        while !directories.is_empty() {
            let listings = stream::iter(std::mem::take(&mut directories))
                .map(|directory| list_missing_entries(cluster, directory));
            let (entries, subdirectories): (Vec<_>, Vec<_>) =
                listings.buffered(CONCURRENCY).try_collect().await?;
            for (directory, location) in subdirectories.into_iter().flatten() {
                // A concurrent rename can show a directory twice.
                if directory != request.directory && !plan.locations.contains_key(&directory) {
                    plan.locations.insert(directory, location);
                    directories.push(directory);
                }
            }
            plan.levels.push(entries.concat());
        }
        let now = Timestamp::from(cluster.environment().get_wall_time());
        let start_ns = match request.max_age {
            Some(age) => Duration::from_nanos(now.to_nanoseconds() as u64)
                .saturating_sub(age)
                .as_nanos() as u64,
            None => find_deletion_start(
                plan.levels
                    .iter()
                    .skip(request.names.len().saturating_sub(1))
                    .flatten()
                    .map(|entry| entry.time_ns)
                    .collect(),
            ),
        };
        for level in &mut plan.levels[request.names.len()..] {
            plan.skipped_count += level
                .extract_if(.., |entry| entry.time_ns < start_ns)
                .count() as u64;
        }
        Ok(plan)
    }

    fn get_path(&self, entry: &TrashEntry) -> Vec<u8> {
        let ancestors = std::iter::successors(self.locations.get(&entry.parent), |location| {
            self.locations.get(&location.0)
        });
        ancestors.fold(entry.name.to_vec(), |path, (_, name)| {
            [&name[..], b"/", &path].concat()
        })
    }
}

/// Fails with `NotFound` if the trash lacks `request.names`.
pub async fn restore_path(
    cluster: &ClusterClient,
    request: RestoreRequest,
) -> Result<RestoreSummary> {
    let name_count = request.names.len();
    let mut plan = RestorePlan::load(cluster, request).await?;
    let sessions = &Sessions::for_worker(cluster.clone());
    let mut summary = RestoreSummary {
        skipped_count: plan.skipped_count,
        ..RestoreSummary::default()
    };
    for (depth, level) in std::mem::take(&mut plan.levels).into_iter().enumerate() {
        let restorations = stream::iter(level).map(|entry| async move {
            let request = RestoreEntry {
                parent: entry.parent,
                time_ns: entry.time_ns,
                name: entry.name.clone(),
            };
            match entry.name.is_empty() {
                true => (Err(FileError::NotFound.into()), entry),
                false => (sessions.mutate(request).await, entry),
            }
        });
        let mut results = restorations.buffered(CONCURRENCY);
        while let Some((result, entry)) = results.next().await {
            match result {
                Ok(()) => summary.restored_count += 1,
                Err(Error::File(error)) => summary.failures.push((plan.get_path(&entry), error)),
                Err(error) => return Err(error),
            }
        }
        if depth < name_count && !summary.failures.is_empty() {
            break;
        }
    }
    sessions.close().await;
    Ok(summary)
}
