//! Activates a protocol version, after which processes without it are refused.
//!
//! Invariants:
//! - The active version never decreases.
//! - A version is activated on request only if every node of the map has just confirmed that it supports
//!   it, and no mount that may still have a session lacks it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::version::{
    ActivateVersion, BinaryVersion, GetNodeVersion, NodeVersion, VersionRange,
};
use shinglefs_protocol::{GroupId, NodeId, Result};
use shinglefs_routing::WATCH_HOLD_TIME;
use shinglefs_rpc::{Router, RpcClient};

use super::commit_changes;
use crate::context::Context;
use crate::messages::create_refusal;
use crate::state::MapChange;

/// Shorter than the first attempt of the request that waits for it.
const VERSION_QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// Every process that runs polls some node more often than this.
const MIN_OLD_REQUEST_AGE: Duration = WATCH_HOLD_TIME.saturating_mul(2);
const MAX_NAMED_PROCESS_COUNT: usize = 5;

pub async fn fetch_node_versions(
    rpc: &RpcClient,
    map: &ClusterMap,
) -> BTreeMap<NodeId, Result<NodeVersion>> {
    let calls = map.nodes.iter().map(async |(&node, info)| {
        let call = rpc.call(&info.address, &GetNodeVersion, VERSION_QUERY_TIMEOUT);
        (node, call.await)
    });
    BTreeMap::from_iter(join_all(calls).await)
}

/// A binary that lacks the active version of `map` can lead it only after an upgrade that has stopped
/// the cluster. Returns the change that completes such an upgrade.
pub(crate) fn find_required_activation(map: &ClusterMap) -> Option<MapChange> {
    let min_version = VersionRange::get_supported().min;
    (map.active_protocol_version < min_version).then_some(MapChange::ActivateVersion(min_version))
}

pub(crate) fn register_upgrade_routes(context: Arc<Context>, router: &mut Router) {
    let policy = context.client.rpc().version_policy().clone();
    router.set_version_policy(policy.clone());
    router.add(move |GetNodeVersion| {
        std::future::ready(Ok(NodeVersion {
            binary: BinaryVersion::get_own(),
            old_request_age: policy.get_old_request_age(),
        }))
    });
    router.add(move |request| activate_version(context.clone(), request));
}

async fn activate_version(
    context: Arc<Context>,
    ActivateVersion {
        version,
        is_dry_run,
    }: ActivateVersion,
) -> Result<Option<String>> {
    let _guard = context.admin_lock.lock().await;
    let group = context.groups.get(GroupId::ClusterMap)?;
    group.confirm_leadership().await?;
    let map = group.read(|state| state.map.clone());
    if version <= map.active_protocol_version {
        return Ok(None);
    }
    let nodes = fetch_node_versions(context.client.rpc(), &map).await;
    let mut obstacles = Vec::from_iter(nodes.iter().filter_map(|(node, result)| match result {
        Ok(NodeVersion { binary, .. }) if binary.protocols.contains(version) => None,
        Ok(NodeVersion { binary, .. }) => {
            Some(format!("{node} supports version {}", binary.protocols))
        }
        Err(error) => Some(format!("{node} must be started or removed: {error}")),
    }));
    let is_mount_list_complete = context.with_monitor(|monitor, now| {
        let old_mounts = monitor.mounts.list_activities(now).filter(|mount| {
            !mount.binary.protocols.contains(version)
                && !map.evicted_mounts.contains(&mount.identity.mount_id)
        });
        obstacles.extend(old_mounts.map(|mount| {
            let (host, path) = (&mount.identity.host, &mount.identity.mount_point);
            let location = format!("{host}:{path}");
            let protocols = mount.binary.protocols;
            format!("the mount at {location:?} supports version {protocols}")
        }));
        Ok(monitor.mounts.is_complete(now))
    })?;
    if !obstacles.is_empty() {
        let process_count = obstacles.len();
        obstacles.truncate(MAX_NAMED_PROCESS_COUNT);
        return Err(create_refusal(format!(
            "{process_count} processes may lack protocol version {version}: {}",
            obstacles.join("; ")
        )));
    }
    let has_old_caller = |version: &NodeVersion| {
        (version.old_request_age).is_some_and(|age| age < MIN_OLD_REQUEST_AGE)
    };
    if let Some((node, _)) =
        (nodes.iter()).find(|(_, result)| result.as_ref().is_ok_and(has_old_caller))
    {
        return Ok(Some(format!(
            "a process of the previous release, such as an import, is calling {node}"
        )));
    }
    if !is_mount_list_complete {
        return Ok(Some(
            "the map leader is new, and may not have heard from every mount".to_owned(),
        ));
    }
    if !is_dry_run {
        commit_changes(&context, &group, vec![MapChange::ActivateVersion(version)]).await?;
    }
    Ok(None)
}
