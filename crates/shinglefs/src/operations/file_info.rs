//! `file-info`: the extents of a file, their segments, and the drives of those.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result};
use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::file::{FileKind, GetExtents};
use shinglefs_protocol::segment::{GetSegment, Segment, SegmentState};

use super::paths::fetch_first_extents;
use super::{format_table, query_shard};
use crate::admin::AdminArguments;
use crate::config::format_hex_id;
use crate::process::print_line;
use crate::status::format_variant;

#[derive(clap::Args)]
pub struct FileInfoArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// A regular file in a mount of the cluster
    path: PathBuf,
}

pub async fn run_file_info(arguments: FileInfoArguments) -> Result<()> {
    let (cluster, path) = (arguments.admin.connect().await?, arguments.path.display());
    let mut page = fetch_first_extents(&cluster, &arguments.path, FileKind::Regular).await?;
    let (attributes, inode, map) = (page.attributes, page.attributes.inode, cluster.get_map());
    let mut extents = std::mem::take(&mut page.extents);
    while page.end_offset != u64::MAX {
        page = query_shard(
            &cluster,
            &GetExtents {
                inode,
                offset: page.end_offset,
            },
        )
        .await?;
        extents.append(&mut page.extents);
    }

    let segment_ids: BTreeSet<_> = extents
        .iter()
        .filter(|extent| !extent.is_lost())
        .map(|extent| extent.stripe.segment)
        .collect();
    print_line(format!(
        "{path}: {inode} on {}, {} bytes in {} extents and {} segments\n",
        inode.shard(),
        attributes.size_bytes,
        extents.len(),
        segment_ids.len()
    ))?;
    let rows = extents.iter().map(|extent| {
        [
            extent.file_offset.to_string(),
            extent.length_bytes.to_string(),
            match extent.is_lost() {
                true => "lost".to_owned(),
                false => format!("{:#x}", extent.stripe.segment.0),
            },
            format!(
                "{}..{}",
                extent.stripe.first_block,
                extent.stripe.end_block()
            ),
        ]
    });
    print_line(format_table(
        ["OFFSET", "LENGTH", "SEGMENT", "STRIPE_BLOCKS"],
        rows,
    ))?;
    for segment in segment_ids {
        let result = query_shard(&cluster, &GetSegment { segment }).await;
        let segment =
            result.context("the file has changed or was moved by the cleaner; try again")?;
        print_line(format_segment(&segment, &map))?;
    }
    Ok(())
}

fn format_segment(segment: &Segment, map: &ClusterMap) -> String {
    let data_column_count = segment.layout.data_column_count();
    let rows = segment.list_columns().map(|reference| {
        let (column, location) = (reference.column, reference.location);
        [
            match column.checked_sub(data_column_count) {
                None => column.to_string(),
                Some(0) => "P".to_owned(),
                Some(_) => "Q".to_owned(),
            },
            map.find_drive_node(location.drive)
                .map_or("-".to_owned(), |(node, _)| node.0.to_string()),
            format_hex_id(location.drive.0),
            location.zone.0.to_string(),
            if segment.is_column_damaged(column) {
                "damaged".to_owned()
            } else {
                format_variant(map.get_drive_health(location.drive))
            },
        ]
    });
    format!(
        "\n{}: {data_column_count}+2, {}, {:?}\n{}",
        segment.layout.id,
        if segment.state == SegmentState::Sealed {
            "sealed"
        } else {
            "open"
        },
        segment.stream,
        format_table(["COLUMN", "NODE", "DRIVE", "ZONE", "STATE"], rows)
    )
}
