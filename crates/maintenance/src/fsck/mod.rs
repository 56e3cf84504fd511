//! A read-only consistency check that runs while the cluster is in use.
//!
//! Listings are no snapshot, so a concurrent change can look like a disagreement. A disagreement
//! is an error only if it recurs, with the same values and change time, in every one of several passes.

mod namespace;
mod quotas;
mod segments;
mod tree_repair;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;
use shinglefs_protocol::Result;
use shinglefs_protocol::cluster::{GetClusterStatus, GroupReport};
use shinglefs_protocol::file::Timestamp;
use shinglefs_routing::ClusterClient;

use namespace::Namespace;
pub use namespace::repair::{CopyFile, ReportChange, repair_namespace};
use segments::{Inspections, SegmentCheck};

const MAX_PASS_COUNT: usize = 4;
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);
const QUERY_CONCURRENCY: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct FsckReport {
    pub inode_count: u64,
    pub segment_count: u64,
    pub live_bytes: u64,
    /// Segments with an unreadable or damaged column. That alone is no inconsistency.
    pub degraded_segment_count: u64,
    /// Segments above the rack limit. They are also in `errors`, unless the smaller racks are full.
    pub rack_violation_segment_count: u64,
    /// The keys of `lost_ranges`.
    pub lost_paths: Vec<String>,
    /// By path, the bytes that could not be decoded, and those in an unreadable or damaged column
    /// of a segment with more than two such columns.
    pub lost_ranges: BTreeMap<String, Vec<Range<u64>>>,
    /// Disagreements between the namespace, the extents and the zones.
    pub errors: Vec<String>,
}

impl FsckReport {
    /// Whether everything agrees and every file is readable.
    pub fn is_clean(&self) -> bool {
        self.errors.is_empty() && self.lost_paths.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Suspect {
    message: String,
    /// Of the inode that `message` is about.
    change_time: Option<Timestamp>,
}

fn merge_ranges(ranges: &mut Vec<Range<u64>>) {
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_merged = next.start <= previous.end;
        if is_merged {
            previous.end = previous.end.max(next.end);
        }
        is_merged
    });
}

async fn list_divergent_replicas(cluster: &ClusterClient) -> Result<Vec<Suspect>> {
    let status = cluster.call_map_leader(&GetClusterStatus).await?;
    let messages = (status.groups.iter()).flat_map(GroupReport::describe_divergence);
    Ok(Vec::from_iter(messages.map(|message| Suspect {
        message,
        change_time: None,
    })))
}

/// Needs admin credentials. Fails if a shard does not answer.
pub async fn check_filesystem(cluster: &ClusterClient) -> Result<FsckReport> {
    let mut inspections = Inspections::new();
    let mut earlier: Option<(BTreeSet<Suspect>, BTreeSet<_>)> = None;
    let mut pass_count = 0;
    loop {
        let namespace = Namespace::load(cluster).await?;
        let usage_suspects = quotas::check_usage(cluster, &namespace).await?;
        let mut check = SegmentCheck::check_segments(cluster, &namespace, &mut inspections).await?;
        check.suspects.append(&mut namespace.find_suspects());
        check.suspects.extend(usage_suspects);
        check
            .suspects
            .extend(list_divergent_replicas(cluster).await?);
        if let Some((suspects, lost_inodes)) = &earlier {
            check.suspects.retain(|suspect| suspects.contains(suspect));
            check
                .lost_ranges
                .retain(|inode, _| lost_inodes.contains(inode));
        }
        pass_count += 1;
        if pass_count == MAX_PASS_COUNT
            || (check.suspects.is_empty() && check.lost_ranges.is_empty())
        {
            check.lost_ranges.values_mut().for_each(merge_ranges);
            let lost_ranges = namespace.index_by_path(&check.lost_ranges);
            return Ok(FsckReport {
                inode_count: namespace.inodes.len() as u64,
                segment_count: check.segment_count,
                live_bytes: check.live_bytes,
                degraded_segment_count: check.degraded_segment_count,
                rack_violation_segment_count: check.rack_violation_segment_count,
                lost_paths: lost_ranges.keys().cloned().collect(),
                lost_ranges,
                errors: check
                    .suspects
                    .into_iter()
                    .map(|suspect| suspect.message)
                    .collect(),
            });
        }
        earlier = Some((check.suspects, check.lost_ranges.into_keys().collect()));
        tokio::time::sleep(RECHECK_INTERVAL).await;
    }
}
