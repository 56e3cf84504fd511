//! Downloads archives from nodes, and stores them in files.

use std::fs::{DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use shinglefs_cluster::list_groups;
use shinglefs_protocol::trash::PinSegments;
use shinglefs_protocol::{Address, Error, GroupId, Result};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::RpcClient;

use crate::archive::ByteStream;
use crate::create_refusal;
use crate::messages::{CALL_TIMEOUT, Cursor, OpenExport, ReadExport};

const FILE_READ_BYTES: u64 = 1 << 20;

/// Takes the response to an [`OpenExport`].
pub(crate) fn download_archive(
    rpc: &RpcClient,
    (address, cursor): (Address, Cursor),
) -> ByteStream {
    let rpc = rpc.clone();
    let read_next = move |cursor| {
        let (rpc, address, request) = (rpc.clone(), address.clone(), ReadExport(cursor));
        async move {
            let (cursor, bytes) =
                (rpc.call_with_payload(&address, &request, Vec::new(), CALL_TIMEOUT)).await?;
            Ok(cursor.map(|cursor| (bytes, cursor)))
        }
    };
    stream::try_unfold(cursor, read_next).boxed()
}

/// Returns one buffer for each frame. See [`PinSegments`] for `retention`.
pub(crate) async fn download_from_leader(
    cluster: &ClusterClient,
    group: GroupId,
    retention: Option<Duration>,
) -> Result<ByteStream> {
    open_leader_export(cluster, group, retention, OpenExport::Leader(group)).await
}

/// Like [`download_from_leader`], and returns the archive's length in bytes before its first frame.
pub(crate) async fn download_measured_archive(
    cluster: &ClusterClient,
    group: GroupId,
    retention: Option<Duration>,
) -> Result<(u64, ByteStream)> {
    let request = OpenExport::MeasuredLeader(group);
    let mut buffers = open_leader_export(cluster, group, retention, request).await?;
    let mut length_bytes = 0;
    // The frame of a header is longer than a length.
    while let Some(buffer) = buffers.try_next().await? {
        match buffer[..].try_into() {
            Ok(length) => length_bytes += u64::from_be_bytes(length),
            Err(_) => {
                return Ok((
                    length_bytes,
                    stream::iter([Ok(buffer)]).chain(buffers).boxed(),
                ));
            }
        }
    }
    Err(create_refusal(format!(
        "the export of the {group} has no frame"
    )))
}

/// See [`OpenExport::MeasuredLeader`].
pub(crate) fn encode_frame_lengths(frames: ByteStream) -> ByteStream {
    (frames.map_ok(|frame| (frame.len() as u64).to_be_bytes().to_vec().into())).boxed()
}

async fn open_leader_export(
    cluster: &ClusterClient,
    group: GroupId,
    retention: Option<Duration>,
    request: OpenExport,
) -> Result<ByteStream> {
    // A shard whose log is full needs its copy most.
    let pin_segments = async || {
        if let GroupId::Shard(shard) = group
            && let request = (PinSegments { shard, retention })
            && let Err(error) = cluster
                .call_shard_with_timeout(&request, CALL_TIMEOUT)
                .await
        {
            tracing::warn!(%group, %error, "cannot pin the segments of a copy");
        }
    };
    pin_segments().await;
    let response = (cluster.call_group_with_timeout(group, &request, CALL_TIMEOUT)).await?;
    // For the segments that were opened between the first pin and the export.
    pin_segments().await;
    Ok(download_archive(cluster.rpc(), response))
}

fn convert_file_error(path: &Path) -> impl Fn(io::Error) -> Error {
    move |error| create_refusal(format!("{}: {error}", path.display()))
}

pub(crate) fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    (directory.read_dir())
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .map_err(convert_file_error(directory))
}

pub(crate) fn read_file(path: PathBuf) -> Result<ByteStream> {
    let file = File::open(&path).map_err(convert_file_error(&path))?;
    let read_next = move || {
        let mut bytes = Vec::new();
        match (&file).take(FILE_READ_BYTES).read_to_end(&mut bytes) {
            Ok(0) => None,
            result => Some(
                result
                    .map(|_| bytes.into())
                    .map_err(convert_file_error(&path)),
            ),
        }
    };
    Ok(stream::iter(std::iter::from_fn(read_next)).boxed())
}

pub(crate) async fn refresh_map(cluster: &ClusterClient) -> Result<()> {
    let result = tokio::time::timeout(CALL_TIMEOUT, cluster.refresh_map()).await;
    result.map_err(|_| Error::Unavailable {
        reason: format!("the cluster map did not answer within {CALL_TIMEOUT:?}"),
    })?
}

/// Only the map leader can confirm that there is no further group. A shard that is added during an
/// export may hold inodes that the exported shards name.
async fn find_group(cluster: &ClusterClient, index: usize) -> Result<Option<GroupId>> {
    let find_cached_group = || list_groups(&cluster.get_map()).nth(index);
    if find_cached_group().is_none() {
        refresh_map(cluster).await?;
    }
    Ok(find_cached_group())
}

/// Creates `directory` with one file for each group, and returns their total size in bytes.
pub async fn export_metadata(cluster: &ClusterClient, directory: &Path) -> Result<u64> {
    (DirBuilder::new().mode(0o700).create(directory)).map_err(convert_file_error(directory))?;
    let mut size_bytes = 0;
    for index in 0.. {
        let Some(group) = find_group(cluster, index).await? else {
            break;
        };
        let mut archive = download_from_leader(cluster, group, None).await?;
        let path = directory.join(group.to_string().replace(' ', "-"));
        let mut file = File::create_new(&path).map_err(convert_file_error(&path))?;
        while let Some(bytes) = archive.try_next().await? {
            file.write_all(&bytes).map_err(convert_file_error(&path))?;
            size_bytes += bytes.len() as u64;
        }
        file.sync_all().map_err(convert_file_error(&path))?;
    }
    for path in [directory, &directory.join("..")] {
        (File::open(path).and_then(|file| file.sync_all())).map_err(convert_file_error(path))?;
    }
    Ok(size_bytes)
}
