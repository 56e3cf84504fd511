//! `list-mounts`, `list-holders` and `evict`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::activity::{
    Holder, ListHolders, ListMounts, MAX_HOLDER_COUNT, MountActivity, MountIdentity,
};
use shinglefs_protocol::cluster::AdminAction;
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::file::FileLock;
use shinglefs_routing::ClusterClient;

use super::paths::fetch_first_extents;
use super::{change_cluster, format_table, query_shard, wait_for_completion, wait_for_leader};
use crate::admin::AdminArguments;
use crate::config::{format_hex_id, parse_hex_id};
use crate::process::print_line;
use crate::status::format_variant;

#[derive(clap::Args)]
pub struct ListHoldersArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// A file in a mount of the cluster [default: all locked files, and all deleted ones that are open]
    path: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct EvictArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// As `list-mounts` or `list-holders` shows it
    #[arg(value_parser = parse_hex_id)]
    mount: u64,
}

/// Returns the last report of each mount that is not evicted, and its age.
pub(super) async fn fetch_mounts(
    cluster: &ClusterClient,
) -> Result<BTreeMap<u64, (MountActivity, Duration)>> {
    let mut mounts = BTreeMap::new();
    loop {
        let after_mount_id = mounts.keys().next_back().copied().unwrap_or(0);
        let request = ListMounts { after_mount_id };
        let page = wait_for_leader("cluster map", cluster.call_map_leader(&request)).await??;
        if page.is_empty() {
            mounts.retain(|mount_id, _| !cluster.get_map().evicted_mounts.contains(mount_id));
            return Ok(mounts);
        }
        mounts.extend(page.into_iter().map(|row| (row.0.identity.mount_id, row)));
    }
}

async fn fetch_holders(cluster: &ClusterClient, inode: Option<InodeId>) -> Result<Vec<Holder>> {
    let shards = cluster.get_map().list_shards();
    let shards = shards.filter(|shard| inode.is_none_or(|inode| inode.shard() == *shard));
    let queries = shards.map(async |shard| {
        let holders = query_shard(cluster, &ListHolders { shard, inode }).await?;
        if holders.len() == MAX_HOLDER_COUNT {
            eprintln!("warning: {shard} lists only its first {MAX_HOLDER_COUNT} holders");
        }
        anyhow::Ok(holders)
    });
    Ok(try_join_all(queries).await?.concat())
}

pub(super) fn format_location(identity: &MountIdentity) -> String {
    format!(
        "{}:{}",
        identity.host.escape_debug(),
        identity.mount_point.escape_debug()
    )
}

pub async fn run_list_mounts(arguments: AdminArguments) -> Result<()> {
    let mounts = fetch_mounts(&arguments.connect().await?).await?;
    let mut rows = Vec::from_iter(
        mounts
            .values()
            .map(|(MountActivity { identity, .. }, age)| {
                [
                    format_hex_id(identity.mount_id),
                    identity.process_id.to_string(),
                    format!("{} s ago", age.as_secs()),
                    format_location(identity),
                ]
            }),
    );
    rows.sort_by(|[.., left], [.., right]| left.cmp(right));
    print_line(format_table(["MOUNT", "PID", "REPORTED", "LOCATION"], rows))
}

fn describe_lock(lock: FileLock) -> String {
    let (mode, pid) = (format_variant(lock.mode), lock.pid);
    match (lock.is_flock, lock.first_offset, lock.last_offset) {
        (true, ..) => format!("{mode} flock of pid {pid}"),
        (_, first, last) if last >= i64::MAX as u64 => {
            format!("{mode} lock of pid {pid} from byte {first}")
        }
        (_, first, last) => format!("{mode} lock of pid {pid} on bytes {first} to {last}"),
    }
}

pub async fn run_list_holders(arguments: ListHoldersArguments) -> Result<()> {
    let cluster = arguments.admin.connect().await?;
    let inode = match &arguments.path {
        Some(path) => Some(
            fetch_first_extents(&cluster, path, FileKind::Regular)
                .await?
                .attributes
                .inode,
        ),
        None => None,
    };
    let (holders, mounts) =
        tokio::try_join!(fetch_holders(&cluster, inode), fetch_mounts(&cluster))?;
    let rows = holders.into_iter().map(
        |Holder {
             mount_id,
             attributes,
             lock,
         }| {
            [
                attributes.inode.to_number().to_string(),
                attributes.uid.to_string(),
                ByteSize(attributes.allocated_bytes).to_string(),
                match (lock, attributes.link_count) {
                    (Some(lock), _) => describe_lock(lock),
                    (None, 0) => "open, deleted".to_owned(),
                    (None, _) => "open".to_owned(),
                },
                format_hex_id(mount_id),
                (mounts.get(&mount_id)).map_or("-".to_owned(), |(activity, _)| {
                    format_location(&activity.identity)
                }),
            ]
        },
    );
    print_line(format_table(
        ["INODE", "OWNER", "SIZE", "HOLD", "MOUNT", "LOCATION"],
        rows,
    ))
}

pub async fn run_evict(EvictArguments { admin, mount }: EvictArguments) -> Result<()> {
    let (cluster, name) = (admin.connect().await?, format_hex_id(mount));
    let count_holds = async || {
        let holders = fetch_holders(&cluster, None).await?;
        anyhow::Ok(
            holders
                .iter()
                .filter(|holder| holder.mount_id == mount)
                .count(),
        )
    };
    ensure!(
        cluster.get_map().evicted_mounts.contains(&mount)
            || fetch_mounts(&cluster).await?.contains_key(&mount)
            || count_holds().await? > 0,
        "the cluster has no mount {name}"
    );
    change_cluster(&cluster, AdminAction::EvictMount(mount), false).await?;
    wait_for_completion(None, async || {
        let count = count_holds().await?;
        Ok((count > 0).then(|| format!("the mount holds {count} locks or deleted files")))
    })
    .await?;
    print_line(format!("Evicted mount {name}."))
}
