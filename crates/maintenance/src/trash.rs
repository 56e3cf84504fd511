//! Lists, restores and purges the trash of all shards. Needs admin credentials.
//!
//! Each entry is restored by its own transaction, parents first, and only into the directory that it
//! was removed from. So an interrupted restore leaves a valid tree, which a second one completes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::file::{Attributes, FileKind, GetExtents, Timestamp};
use shinglefs_protocol::segment::{Extent, GetSegment};
use shinglefs_protocol::trash::{
    DescribeTrash, ListDamagedTrash, ListTrash, PurgeTrash, RestoreEntry, RestoreOptions,
    TrashEntry,
};
use shinglefs_protocol::version::PROTOCOL_VERSION_10;
use shinglefs_protocol::{Error, FileError, InodeId, PARITY_COLUMN_COUNT, Result};
use shinglefs_routing::ClusterClient;
use shinglefs_segment::SegmentReader;
use shinglefs_session::Sessions;

use crate::query::{collect_pages, query_shard, read_directory, run_with_timeout};
use crate::removals::{Omission, classify_removals, list_earlier_files};

const CONCURRENCY: usize = 256;
const VERIFICATION_CONCURRENCY: usize = 16;
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const DESCRIPTION_BATCH_LENGTH: usize = 1024;
/// Reservations keep back more space than their length.
const SPACE_MARGIN_DIVISOR: u64 = 16;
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
    /// Whether to restore the files that a program may have removed in its normal work.
    pub includes_ambiguous_removals: bool,
}

#[derive(Debug, Default, PartialEq)]
pub struct RestoreSummary {
    pub restored_count: u64,
    /// Entries that were removed too early.
    pub skipped_count: u64,
    /// Relative to `RestoreRequest::directory`. An empty last name stands for purged entries.
    pub failures: Vec<(Vec<u8>, FileError)>,
    /// With the same kind of path.
    pub omissions: Vec<(Vec<u8>, Omission)>,
    /// The restored files that have bytes that cannot be decoded now.
    pub damaged_paths: Vec<Vec<u8>>,
    /// The restored files whose reservation did not fit.
    pub unreserved_paths: Vec<Vec<u8>>,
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

/// The inodes of each batch have one shard.
fn split_batches(inodes: &mut [InodeId]) -> Vec<&[InodeId]> {
    inodes.sort_unstable();
    let groups = inodes.chunk_by(|first, second| first.shard() == second.shard());
    Vec::from_iter(groups.flat_map(|group| group.chunks(DESCRIPTION_BATCH_LENGTH)))
}

async fn list_damaged_inodes(
    cluster: &ClusterClient,
    entries: &[TrashEntry],
) -> Result<BTreeSet<InodeId>> {
    let mut inodes = Vec::from_iter(entries.iter().map(|entry| entry.target.inode));
    let mut damaged_inodes = BTreeSet::new();
    for batch in split_batches(&mut inodes) {
        let request = ListDamagedTrash {
            shard: batch[0].shard(),
            inodes: batch.to_vec(),
        };
        damaged_inodes.extend(query_shard(cluster, request).await?);
    }
    Ok(damaged_inodes)
}

/// Reads the ranges of a restored file that its segments record as lost or erased. Such a record lasts
/// until a rebuild, although a returned drive may have made the bytes decodable.
async fn verify_damaged_ranges(
    cluster: &ClusterClient,
    reader: &SegmentReader,
    inode: InodeId,
) -> Result<()> {
    let (mut offset, mut stale_extent) = (0, None);
    while offset != u64::MAX {
        let page = query_shard(cluster, GetExtents { inode, offset }).await?;
        offset = page.end_offset;
        for extent in page.extents {
            match verify_extent(cluster, reader, extent).await {
                // Repair may have copied the extent and freed its segment.
                Err(Error::UnknownSegment { .. }) if stale_extent != Some(extent) => {
                    (offset, stale_extent) = (extent.file_offset, Some(extent));
                    break;
                }
                result => result?,
            }
        }
    }
    Ok(())
}

async fn verify_extent(
    cluster: &ClusterClient,
    reader: &SegmentReader,
    extent: Extent,
) -> Result<()> {
    let segment = extent.stripe.segment;
    let row = query_shard(cluster, GetSegment { segment }).await?;
    let map = cluster.get_map();
    let erasure_count = row.count_erasures(|drive| !map.get_drive_health(drive).is_readable());
    let parts = match erasure_count > PARITY_COLUMN_COUNT {
        true => vec![extent],
        false => row.list_lost_parts(extent).collect(),
    };
    for part in parts {
        let read = reader.read_extent(&part, &row.layout, IoClass::Read);
        run_with_timeout(READ_TIMEOUT, "an extent read", read).await?;
    }
    Ok(())
}

/// Returns the attributes of live or deleted `inodes`, or `None` for one that cannot be restored.
pub async fn describe_trash(
    cluster: &ClusterClient,
    mut inodes: Vec<InodeId>,
) -> Result<BTreeMap<InodeId, Option<Attributes>>> {
    let mut attributes = BTreeMap::new();
    for batch in split_batches(&mut inodes) {
        let request = DescribeTrash {
            shard: batch[0].shard(),
            inodes: batch.to_vec(),
        };
        attributes.extend(
            batch
                .iter()
                .copied()
                .zip(query_shard(cluster, request).await?),
        );
    }
    Ok(attributes)
}

/// Lists the directories in `entries` that had contents, and whose names were removed again.
async fn list_hidden_directories(
    cluster: &ClusterClient,
    entries: &[TrashEntry],
) -> Result<Vec<TrashEntry>> {
    let (mut later_names, mut directories) = (BTreeSet::new(), Vec::new());
    for entry in entries.iter().rev() {
        if !later_names.insert(&entry.name)
            && !entry.name.is_empty()
            && has_removed_contents(cluster, entry).await?
        {
            directories.push(entry.clone());
        }
    }
    Ok(directories)
}

/// Whether `names` leads from `parent`, through removed directories, to one with entries in the trash.
pub async fn has_removed_directory(
    cluster: &ClusterClient,
    parent: InodeId,
    names: &[&[u8]],
) -> Result<bool> {
    let mut directories = vec![parent];
    for name in names {
        for directory in std::mem::take(&mut directories) {
            for entry in list_trash(cluster, directory, true).await? {
                if entry.name == name && has_removed_contents(cluster, &entry).await? {
                    directories.push(entry.target.inode);
                }
            }
        }
    }
    Ok(!directories.is_empty())
}

/// Whether `entry` is a directory with entries in the trash.
async fn has_removed_contents(cluster: &ClusterClient, entry: &TrashEntry) -> Result<bool> {
    Ok(entry.target.kind == FileKind::Directory
        && !list_trash(cluster, entry.target.inode, true)
            .await?
            .is_empty())
}

/// Returns the removals in `directory` that a restore undoes or names, and its live and restorable subdirectories.
async fn list_removals(
    cluster: &ClusterClient,
    directory: InodeId,
    request: &RestoreRequest,
) -> Result<(Vec<(TrashEntry, Option<Omission>)>, Vec<Subdirectory>)> {
    let removed_entries = list_trash(cluster, directory, true).await?;
    let live_entries = read_directory(cluster, directory)
        .await?
        .map_or(Vec::new(), |found| found.1.entries);
    let mut inodes = Vec::from_iter(removed_entries.iter().map(|entry| entry.target.inode));
    if !inodes.is_empty() {
        inodes.extend(live_entries.iter().map(|entry| entry.target.inode));
    }
    let attributes = describe_trash(cluster, inodes).await?;
    let mut removals = classify_removals(&removed_entries, &live_entries, &attributes);
    for (_, omission) in &mut removals {
        omission
            .take_if(|omission| request.includes_ambiguous_removals && !omission.is_name_taken());
    }
    let restored_names = (removals.iter())
        .filter(|(_, omission)| omission.is_none())
        .map(|(entry, _)| entry.name.clone());
    let restored_names = BTreeSet::from_iter(restored_names);
    for entry in list_earlier_files(&removed_entries, &attributes) {
        if restored_names.contains(&entry.name) {
            removals.push((entry.clone(), Some(Omission::EarlierFile)));
        }
    }
    for entry in list_hidden_directories(cluster, &removed_entries).await? {
        removals.push((entry, Some(Omission::NameRemovedAgain)));
    }
    let subdirectories = (removals.iter())
        .filter(|(_, omission)| omission.is_none())
        .map(|(entry, _)| (entry.target, entry.name.clone()))
        .chain(
            live_entries
                .into_iter()
                .map(|entry| (entry.target, entry.name)),
        )
        .filter(|(target, _)| target.kind == FileKind::Directory)
        .map(|(target, name)| (target.inode, (directory, name)))
        .collect();
    Ok((removals, subdirectories))
}

/// Entries have distinct times, so that of one can be this much after the time that it gave its directory.
const MAX_ENTRY_TIME_OFFSET_NS: u64 = 100_000;

/// A directory, with its parent and name.
type Subdirectory = (InodeId, (InodeId, Bytes));

/// The replacements of files by a running job are no deletion.
fn is_part_of_deletion(entry: &TrashEntry, omission: Option<Omission>) -> bool {
    match omission {
        Some(Omission::NameRemovedAgain | Omission::EarlierFile) => false,
        Some(Omission::NameExists) => entry.target.kind == FileKind::Directory,
        _ => true,
    }
}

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
    omissions: Vec<(TrashEntry, Omission)>,
    /// The removals in the restored ancestors of the requested path. They only determine the ancestors' times.
    ancestor_removals: Vec<(TrashEntry, Option<Omission>)>,
}

impl RestorePlan {
    async fn load(cluster: &ClusterClient, request: RestoreRequest) -> Result<Self> {
        let (mut plan, mut directories) = (Self::default(), vec![request.directory]);
        for (index, name) in request.names.iter().enumerate() {
            let parent = directories.pop().ok_or(FileError::NotFound)?;
            if index > 0 {
                let (removals, _) = list_removals(cluster, parent, &request).await?;
                plan.ancestor_removals.extend(removals);
            }
            let mut entries = list_trash(cluster, parent, true).await?;
            entries.retain(|entry| entry.name == name);
            let mut entry = entries.last().cloned().ok_or(FileError::NotFound)?;
            if index + 1 == request.names.len() {
                entry.name = request.new_name.clone().unwrap_or(entry.name);
            }
            plan.locations
                .insert(entry.target.inode, (parent, entry.name.clone()));
            directories
                .extend((entry.target.kind == FileKind::Directory).then_some(entry.target.inode));
            plan.levels.push(vec![entry]);
        }
        let mut deletion_times_ns =
            Vec::from_iter(plan.levels.last().map(|level| level[0].time_ns));
        while !directories.is_empty() {
            let listings = stream::iter(std::mem::take(&mut directories))
                .map(|directory| list_removals(cluster, directory, &request));
            let (entries, subdirectories): (Vec<_>, Vec<_>) =
                listings.buffered(CONCURRENCY).try_collect().await?;
            for (directory, location) in subdirectories.into_iter().flatten() {
                // A concurrent rename can show a directory twice.
                if directory != request.directory && !plan.locations.contains_key(&directory) {
                    plan.locations.insert(directory, location);
                    directories.push(directory);
                }
            }
            let mut level = Vec::new();
            for (entry, omission) in entries.concat() {
                if is_part_of_deletion(&entry, omission) {
                    deletion_times_ns.push(entry.time_ns);
                }
                match omission {
                    Some(omission) => plan.omissions.push((entry, omission)),
                    None => level.push(entry),
                }
            }
            plan.levels.push(level);
        }
        let now = Timestamp::from(cluster.environment().get_wall_time());
        let start_ns = match request.max_age {
            Some(age) => Duration::from_nanos(now.to_nanoseconds() as u64)
                .saturating_sub(age)
                .as_nanos() as u64,
            None => find_deletion_start(deletion_times_ns)
                .saturating_sub(MAX_DELETION_PAUSE.as_nanos() as u64),
        };
        plan.ancestor_removals
            .retain(|(entry, _)| entry.time_ns >= start_ns);
        let earlier_entries = (plan.levels[request.names.len()..].iter_mut())
            .flat_map(|level| level.extract_if(.., |entry| entry.time_ns < start_ns));
        let earlier_omissions = plan
            .omissions
            .extract_if(.., |(entry, _)| entry.time_ns < start_ns);
        // An empty name stands for purged entries.
        plan.skipped_count = earlier_entries
            .chain(earlier_omissions.map(|(entry, _)| entry))
            .filter(|entry| !entry.name.is_empty())
            .count() as u64;
        Ok(plan)
    }

    /// Returns the time of the deletion's first removal in each directory, with the directory's time before it.
    /// An omitted entry counts only if nothing has changed its directory until the next removal.
    fn find_first_removals(&self) -> BTreeMap<InodeId, (u64, Option<Timestamp>)> {
        let mut first_removals = BTreeMap::new();
        let siblings = (self.ancestor_removals.iter())
            .filter(|(entry, omission)| omission.is_none() && !entry.name.is_empty())
            .map(|(entry, _)| entry);
        for entry in self.levels.iter().flatten().chain(siblings) {
            let removal = (entry.time_ns, entry.parent_time);
            let first = first_removals.entry(entry.parent).or_insert(removal);
            *first = removal.min(*first);
        }
        let mut omitted_entries = Vec::from_iter(
            (self
                .omissions
                .iter()
                .map(|(entry, omission)| (entry, Some(*omission))))
            .chain(
                self.ancestor_removals
                    .iter()
                    .map(|(entry, omission)| (entry, *omission)),
            )
            .filter(|(entry, omission)| omission.is_some() && is_part_of_deletion(entry, *omission))
            .map(|(entry, _)| entry),
        );
        omitted_entries.sort_by_key(|entry| entry.time_ns);
        for entry in omitted_entries.into_iter().rev() {
            let removal = (entry.time_ns, entry.parent_time);
            let first = first_removals.entry(entry.parent).or_insert(removal);
            let offset_ns =
                (first.1).and_then(|time| entry.time_ns.checked_sub(time.to_nanoseconds() as u64));
            if offset_ns.is_some_and(|offset_ns| offset_ns <= MAX_ENTRY_TIME_OFFSET_NS) {
                *first = removal.min(*first);
            }
        }
        first_removals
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

/// Returns the bytes, with the reserved ones, of the deleted files among `entries`.
async fn get_deleted_bytes(
    cluster: &ClusterClient,
    entries: impl Iterator<Item = &TrashEntry>,
) -> Result<BTreeMap<InodeId, u64>> {
    let files =
        entries.filter(|entry| entry.target.kind == FileKind::Regular && !entry.name.is_empty());
    let attributes =
        describe_trash(cluster, files.map(|entry| entry.target.inode).collect()).await?;
    Ok((attributes.into_values().flatten())
        .filter(|file| file.link_count == 0)
        .map(|file| (file.inode, file.allocated_bytes))
        .collect())
}

/// Whether the reservation of one file could take the space that the data of another needs.
async fn is_space_contended(
    cluster: &ClusterClient,
    deleted_bytes: &BTreeMap<InodeId, u64>,
) -> bool {
    let total_bytes: u64 = deleted_bytes.values().sum();
    deleted_bytes.len() > 1
        && total_bytes + total_bytes / SPACE_MARGIN_DIVISOR
            > cluster.fetch_usage().await.available_bytes()
}

/// Drops the file's reservation if `options` say so, or if only its data fits. Returns whether it has asked for that.
async fn restore_entry(
    cluster: &ClusterClient,
    sessions: &Sessions,
    entry: &TrashEntry,
    mut options: RestoreOptions,
) -> Result<bool> {
    let has_options = cluster.get_map().active_protocol_version >= PROTOCOL_VERSION_10;
    loop {
        let request = RestoreEntry {
            parent: entry.parent,
            time_ns: entry.time_ns,
            name: entry.name.clone(),
            options: has_options.then_some(options),
        };
        match sessions.mutate(request).await {
            Err(Error::File(FileError::NoSpace)) if has_options && !options.drops_reservation => {
                options.drops_reservation = true;
            }
            result => return result.map(|()| has_options && options.drops_reservation),
        }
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
        omissions: Vec::from_iter(
            plan.omissions
                .iter()
                .map(|(entry, omission)| (plan.get_path(entry), *omission)),
        ),
        ..RestoreSummary::default()
    };
    let mut suspect_files = Vec::new();
    let first_removals = &plan.find_first_removals();
    let deleted_bytes = get_deleted_bytes(cluster, plan.levels.iter().flatten()).await?;
    let drops_reservation = is_space_contended(cluster, &deleted_bytes).await;
    for (depth, level) in std::mem::take(&mut plan.levels).into_iter().enumerate() {
        let damaged_inodes = list_damaged_inodes(cluster, &level).await?;
        let restorations = stream::iter(level).map(|entry| async move {
            let directory_time =
                (first_removals.get(&entry.target.inode)).and_then(|removal| removal.1);
            let options = RestoreOptions {
                directory_time,
                drops_reservation,
            };
            match entry.name.is_empty() {
                true => (Err(FileError::NotFound.into()), entry),
                false => (
                    restore_entry(cluster, sessions, &entry, options).await,
                    entry,
                ),
            }
        });
        let mut unreserved_files = Vec::new();
        let mut results = restorations.buffered(CONCURRENCY);
        while let Some((result, entry)) = results.next().await {
            match result {
                Ok(is_reservation_dropped) => {
                    summary.restored_count += 1;
                    if is_reservation_dropped && deleted_bytes.contains_key(&entry.target.inode) {
                        unreserved_files.push(entry.clone());
                    }
                    if damaged_inodes.contains(&entry.target.inode) {
                        suspect_files.push((entry.target.inode, plan.get_path(&entry)));
                    }
                }
                Err(Error::File(error)) => summary.failures.push((plan.get_path(&entry), error)),
                Err(error) => return Err(error),
            }
        }
        let inodes = unreserved_files.iter().map(|entry| entry.target.inode);
        let attributes = describe_trash(cluster, inodes.collect()).await?;
        for entry in &unreserved_files {
            let inode = entry.target.inode;
            if attributes[&inode].is_some_and(|file| file.allocated_bytes < deleted_bytes[&inode]) {
                summary.unreserved_paths.push(plan.get_path(entry));
            }
        }
        if depth < name_count && !summary.failures.is_empty() {
            break;
        }
    }
    sessions.close().await;
    let reader = &SegmentReader::new(cluster.clone());
    let checks = stream::iter(suspect_files).map(|(inode, path)| async move {
        (verify_damaged_ranges(cluster, reader, inode).await.is_err()).then_some(path)
    });
    let paths: Vec<_> = checks.buffered(VERIFICATION_CONCURRENCY).collect().await;
    summary.damaged_paths.extend(paths.into_iter().flatten());
    Ok(summary)
}
