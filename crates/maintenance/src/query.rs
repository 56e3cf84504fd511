//! Shard queries with a deadline, and paged listings.

use std::time::Duration;

use shinglefs_protocol::file::{DirectoryEntry, ReadDirectory};
use shinglefs_protocol::maintenance::{
    ListColumns, ListLiveExtents, ListSegments, ListedColumn, LiveExtent, MAX_PAGE_COLUMN_COUNT,
    SealSegment,
};
use shinglefs_protocol::segment::{GetSegment, Segment, SegmentState};
use shinglefs_protocol::session::ShardRequest;
use shinglefs_protocol::{DriveId, Error, FileError, InodeId, Result, SegmentId, ShardId};
use shinglefs_routing::ClusterClient;

const SHARD_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn run_with_timeout<T>(
    timeout: Duration,
    operation: impl std::fmt::Display,
    future: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::time::timeout(timeout, future)
        .await
        .unwrap_or_else(|_| {
            let reason = format!("{operation} did not complete within {timeout:?}");
            Err(Error::Unavailable { reason })
        })
}

/// Calls a shard's leader, and fails with `Error::Unavailable` if the shard stays silent.
pub async fn query_shard<R: ShardRequest>(
    cluster: &ClusterClient,
    request: R,
) -> Result<R::Response> {
    cluster
        .call_shard_with_timeout(&request, SHARD_TIMEOUT)
        .await
}

/// Concatenates pages up to the first empty one, or until there are at least `max_count` items.
pub async fn collect_pages<T, R: ShardRequest<Response = Vec<T>>>(
    cluster: &ClusterClient,
    max_count: usize,
    create_request: impl Fn(Option<&T>) -> R,
) -> Result<Vec<T>> {
    let mut items = Vec::new();
    while items.len() < max_count {
        let request = create_request(items.last());
        let page = query_shard(cluster, request).await?;
        if page.is_empty() {
            break;
        }
        items.extend(page);
    }
    Ok(items)
}

pub struct Directory {
    pub parent: InodeId,
    pub entries: Vec<DirectoryEntry>,
}

/// Returns `None` if the directory has been removed.
pub async fn read_directory(
    cluster: &ClusterClient,
    directory: InodeId,
) -> Result<Option<(InodeId, Directory)>> {
    let mut entries: Vec<DirectoryEntry> = Vec::new();
    loop {
        let after_cookie = entries.last().map_or(0, |entry| entry.cookie);
        let page = match query_shard(
            cluster,
            ReadDirectory {
                directory,
                after_cookie,
            },
        )
        .await
        {
            Err(Error::File(FileError::StaleInode | FileError::NotFound)) => return Ok(None),
            result => result?,
        };
        entries.extend(page.entries);
        if page.is_last {
            return Ok(Some((
                directory,
                Directory {
                    parent: page.parent,
                    entries,
                },
            )));
        }
    }
}

pub async fn list_segments(cluster: &ClusterClient, shard: ShardId) -> Result<Vec<Segment>> {
    collect_pages(cluster, usize::MAX, |last: Option<&Segment>| ListSegments {
        shard,
        after: last.map(|segment| segment.layout.id),
    })
    .await
}

pub async fn list_columns(
    cluster: &ClusterClient,
    shard: ShardId,
    drive: DriveId,
) -> Result<Vec<ListedColumn>> {
    let mut columns = Vec::<ListedColumn>::new();
    loop {
        let after = columns.last().map(|column| column.reference.segment);
        let page = query_shard(
            cluster,
            ListColumns {
                shard,
                drive,
                after,
            },
        )
        .await?;
        let is_last = page.len() < MAX_PAGE_COLUMN_COUNT;
        columns.extend(page);
        if is_last {
            return Ok(columns);
        }
    }
}

pub async fn list_live_extents(
    cluster: &ClusterClient,
    segment: SegmentId,
    max_count: usize,
) -> Result<Vec<LiveExtent>> {
    collect_pages(cluster, max_count, |last: Option<&LiveExtent>| {
        ListLiveExtents {
            segment,
            after: last.map(|live| (live.inode, live.extent.file_offset)),
        }
    })
    .await
}

/// Returns `None` if the segment has been freed.
pub async fn find_segment(cluster: &ClusterClient, segment: SegmentId) -> Result<Option<Segment>> {
    match query_shard(cluster, GetSegment { segment }).await {
        Err(Error::UnknownSegment { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the segment with its final length (I6).
pub async fn seal_segment(cluster: &ClusterClient, segment: Segment) -> Result<Segment> {
    if segment.state == SegmentState::Sealed {
        return Ok(segment);
    }
    seal_open_segment(cluster, segment.layout.id).await
}

pub async fn seal_open_segment(cluster: &ClusterClient, segment: SegmentId) -> Result<Segment> {
    query_shard(cluster, SealSegment { segment }).await?;
    query_shard(cluster, GetSegment { segment }).await
}
