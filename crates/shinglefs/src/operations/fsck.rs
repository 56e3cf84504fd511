//! `fsck`: checks the filesystem and prints the report.

use anyhow::{Context, Result, ensure};
use shinglefs_maintenance::FsckReport;

use crate::admin::AdminArguments;
use crate::process::print_line;

#[derive(clap::Args)]
pub struct FsckArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub(super) fn print_lost_ranges(report: &FsckReport) -> Result<()> {
    for (path, ranges) in &report.lost_ranges {
        print_line(format!("unreadable: {}", path.escape_debug()))?;
        for range in ranges {
            let length_bytes = range.end - range.start;
            print_line(format!("  {length_bytes} bytes at offset {}", range.start))?;
        }
    }
    Ok(())
}

pub async fn run_fsck(arguments: FsckArguments) -> Result<()> {
    let cluster = arguments.admin.connect().await?;
    let report = shinglefs_maintenance::check_filesystem(&cluster).await;
    let report = report.context("cannot complete the check")?;
    if arguments.json {
        print_line(serde_json::to_string_pretty(&report)?)?;
    } else {
        for error in &report.errors {
            print_line(format!("inconsistent: {}", error.escape_debug()))?;
        }
        print_lost_ranges(&report)?;
        if let count @ 1.. = report.rack_violation_segment_count {
            print_line(format!(
                "{count} segments have too many columns in one rack"
            ))?;
        }
        print_line(format!(
            "{}: {} inodes, {} in {} segments, {} of them degraded",
            if report.is_clean() {
                "clean"
            } else {
                "damaged"
            },
            report.inode_count,
            bytesize::ByteSize(report.live_bytes),
            report.segment_count,
            report.degraded_segment_count
        ))?;
    }
    ensure!(
        report.is_clean(),
        "found {} inconsistencies and {} unreadable files",
        report.errors.len(),
        report.lost_paths.len()
    );
    Ok(())
}
