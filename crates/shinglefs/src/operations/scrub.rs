//! `scrub`: verifies all committed blocks now, instead of once per scrub period.

use std::cell::RefCell;
use std::collections::BTreeSet;

use anyhow::Result;
use bytesize::ByteSize;
use futures::future::try_join_all;
use shinglefs_protocol::NodeId;
use shinglefs_protocol::worker::{GetScrubStatus, ScrubStatus, StartScrub};
use shinglefs_recovery::{DRIVE_SCAN_TIMEOUT, ScrubCopies};
use shinglefs_routing::ClusterClient;

use super::{list_up_nodes, wait_for_completion};
use crate::admin::{AdminArguments, call_node, call_node_with_timeout};
use crate::process::print_line;

#[derive(clap::Args)]
pub struct ScrubArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// Scrub only the drives of this node
    #[arg(long, value_name = "ID")]
    node: Option<u32>,
    /// Wait until the scrub is complete, and print what it found
    #[arg(long = "wait")]
    is_waiting: bool,
}

/// Sums the nodes' counters, less those in `baselines`.
async fn sum_progress(
    cluster: &ClusterClient,
    baselines: &[(NodeId, ScrubStatus)],
) -> Result<ScrubStatus> {
    let calls = baselines
        .iter()
        .map(|(node, _)| call_node(cluster, *node, &GetScrubStatus));
    let mut total = ScrubStatus::default();
    for (status, (node, baseline)) in try_join_all(calls).await?.into_iter().zip(baselines) {
        anyhow::ensure!(
            status.process_id == baseline.process_id,
            "{node} has restarted, which ended its scrub"
        );
        anyhow::ensure!(
            status.skipped_zone_count <= baseline.skipped_zone_count,
            "{node} could not verify all its zones; see `shinglefs status` and its log"
        );
        total.pending_drive_count += status.pending_drive_count;
        total.wrong_parity_column_count +=
            (status.wrong_parity_column_count).saturating_sub(baseline.wrong_parity_column_count);
        total.damaged_label_count +=
            (status.damaged_label_count).saturating_sub(baseline.damaged_label_count);
        total.verified_bytes += status
            .verified_bytes
            .saturating_sub(baseline.verified_bytes);
        total.damaged_column_count += status
            .damaged_column_count
            .saturating_sub(baseline.damaged_column_count);
        total.metadata_damage_count += status
            .metadata_damage_count
            .saturating_sub(baseline.metadata_damage_count);
    }
    Ok(total)
}

pub async fn run_scrub(arguments: ScrubArguments) -> Result<()> {
    let cluster = arguments.admin.connect().await?;
    let nodes = match arguments.node {
        Some(id) => vec![NodeId(id)],
        None => list_up_nodes(&cluster),
    };
    let skipped_count = match arguments.node {
        Some(_) => 0,
        None => cluster.get_map().nodes.len().saturating_sub(nodes.len()),
    };
    // A drive that returns during the scrub has missed its start.
    let (scrubbed_nodes, unreadable_drives) = (nodes.clone(), RefCell::new(BTreeSet::new()));
    let record_unreadable_drives = || {
        for (drive, info, health) in cluster.get_map().list_drives() {
            if !health.is_readable() && scrubbed_nodes.contains(&info.node) {
                (unreadable_drives.borrow_mut()).insert(format!("{drive} of {}", info.node));
            }
        }
    };
    record_unreadable_drives();
    // One node's scrub changes the counters of the others, so all baselines precede the first start.
    let calls = nodes
        .iter()
        .map(|&node| call_node(&cluster, node, &GetScrubStatus));
    let statuses = try_join_all(calls).await?;
    let baselines = try_join_all(nodes.into_iter().zip(statuses).map(
        async |(node, mut baseline)| {
            baseline.process_id = call_node(&cluster, node, &StartScrub).await?.process_id;
            anyhow::Ok((node, baseline))
        },
    ))
    .await?;
    print_line(format!("Started a scrub on {} nodes.", baselines.len()))?;
    let request = ScrubCopies {
        is_waiting: arguments.is_waiting,
    };
    let calls = (baselines.iter())
        .map(|(node, _)| call_node_with_timeout(&cluster, *node, &request, DRIVE_SCAN_TIMEOUT));
    let copy_count: u64 = try_join_all(calls).await?.into_iter().sum();
    if copy_count > 0 {
        print_line(format!(
            "Found {copy_count} damaged copies of the metadata, and replaced them."
        ))?;
    }
    if !arguments.is_waiting {
        return Ok(());
    }
    wait_for_completion(None, async || {
        record_unreadable_drives();
        let progress = sum_progress(&cluster, &baselines).await?;
        let (drive_count, size) = (
            progress.pending_drive_count,
            ByteSize(progress.verified_bytes),
        );
        Ok((drive_count > 0).then(|| format!("{drive_count} drives remain; {size} verified")))
    })
    .await?;
    let progress = sum_progress(&cluster, &baselines).await?;
    if progress.metadata_damage_count > 0 {
        let count = progress.metadata_damage_count;
        print_line(format!(
            "Found {count} damaged logs or snapshots on metadata drives; their nodes write them again."
        ))?;
    }
    if let count @ 1.. = progress.damaged_label_count {
        print_line(format!(
            "Found {count} drives with a damaged label. `shinglefs status` names them. Format them, and drain a data drive first."
        ))?;
    }
    if progress.wrong_parity_column_count > 0 {
        print_line("Found parity that did not match its data, and reported it for repair. Test the memory of the hosts that write.".to_owned())?;
    }
    print_line(format!(
        "Verified {}, and reported {} damaged columns for repair.",
        ByteSize(progress.verified_bytes),
        progress.damaged_column_count
    ))?;
    anyhow::ensure!(
        skipped_count == 0,
        "{skipped_count} nodes were down, so their drives are not verified"
    );
    record_unreadable_drives();
    let names = Vec::from_iter(unreadable_drives.into_inner()).join(", ");
    anyhow::ensure!(
        names.is_empty(),
        "these drives were down and are not verified: {names}; `shinglefs remove` a drive that is rebuilt"
    );
    Ok(())
}
