//! `zone-map`, `drive-model` and `drive-fault`: commands that call nodes directly.

use std::num::NonZeroU16;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::try_join_all;
use shinglefs_node::admin::{
    DriveSelector, GetZoneMap, ListDataDrives, SetDriveFault, SetDriveTiming,
};
use shinglefs_protocol::{NodeId, ZoneId};
use shinglefs_zone::Fault;

use super::{Switch, list_up_nodes};
use crate::admin::{AdminArguments, call_node};
use crate::process::print_line;

const ZONES_PER_LINE: usize = 64;
const FAULT_SYNTAX: &str = "dead, clear, dead-medium, failed-writes, lost-flush, slow:FACTOR, \
    failed-reset, slow-errors:MILLISECONDS, \
    stall:MILLISECONDS, dead-head:HEAD:HEAD_COUNT, dead-zone:ZONE, \
    read-only-zone:ZONE, unreadable:ZONE:BLOCK, bit-flip:ZONE:BLOCK:BIT or misdirect:ZONE:BLOCK";

#[derive(clap::Args)]
pub struct ZoneMapArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// The node's id
    #[arg(long, value_name = "ID")]
    node: u32,
    /// Index in the node's data_drives
    #[arg(long = "drive", value_name = "INDEX")]
    drive_index: usize,
    /// Print every zone as JSON, with its segment and column if the node has read its header
    #[arg(long)]
    json: bool,
}

pub async fn run_zone_map(arguments: ZoneMapArguments) -> Result<()> {
    let cluster = arguments.admin.connect_to_any_seed().await?;
    let (node, index) = (NodeId(arguments.node), arguments.drive_index);
    let descriptions = call_node(&cluster, node, &ListDataDrives).await?;
    let description = (descriptions.get(index)).with_context(|| {
        format!(
            "--drive is {index}, but {node} has {} data drives",
            descriptions.len()
        )
    })?;
    let name = &description.name;
    let drive = description
        .drive
        .clone()
        .map_err(|reason| anyhow!("{node} runs without {name}: {reason}"))?;
    let zones = call_node(&cluster, node, &GetZoneMap { drive }).await?;
    if arguments.json {
        return print_line(serde_json::to_string_pretty(&zones)?);
    }
    print_line(format!(
        "{name}, {drive} (. empty, o open, # finished, X offline)"
    ))?;
    for row in zones.chunks(ZONES_PER_LINE) {
        let symbols = row.iter().map(|summary| summary.state.get_symbol());
        print_line(format!(
            "{:>7} {}",
            row[0].zone.0,
            symbols.collect::<String>()
        ))?;
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct DriveModelArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// It lasts until a node restarts. Drives without a drive_model are unaffected
    state: Switch,
}

pub async fn run_drive_model(arguments: DriveModelArguments) -> Result<()> {
    let cluster = arguments.admin.connect().await?;
    let request = SetDriveTiming {
        is_enabled: arguments.state == Switch::On,
    };
    let nodes = list_up_nodes(&cluster).into_iter();
    let counts = try_join_all(nodes.map(|node| call_node(&cluster, node, &request))).await?;
    let drive_count: usize = counts.into_iter().sum();
    ensure!(
        drive_count > 0,
        "no drive has a timing model; that needs emulator.drive_model = \"hdd\""
    );
    print_line(format!("Switched {drive_count} emulated drives."))
}

#[derive(clap::Args)]
pub struct DriveFaultArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// The node's id
    #[arg(long, value_name = "ID")]
    node: u32,
    /// Index in the node's data_drives, or `metadata`
    #[arg(long, value_name = "INDEX", value_parser = parse_drive)]
    drive: DriveSelector,
    #[arg(help = FAULT_SYNTAX)]
    fault: String,
}

fn parse_drive(text: &str) -> Result<DriveSelector> {
    match text {
        "metadata" => Ok(DriveSelector::Metadata),
        _ => text
            .parse()
            .map(DriveSelector::Data)
            .context("expected an index or `metadata`"),
    }
}

/// Returns `None` for `clear`.
fn parse_fault(text: &str) -> Result<Option<Fault>> {
    let mut fields = text.split(':');
    let name = fields.next().unwrap_or_default();
    let numbers = fields.map(str::parse).collect::<Result<Vec<u32>, _>>();
    Ok(Some(match (name, numbers.as_deref()) {
        ("clear", Ok([])) => return Ok(None),
        ("dead", Ok([])) => Fault::DeadDrive,
        ("dead-medium", Ok([])) => Fault::DeadMedium,
        ("failed-writes", Ok([])) => Fault::FailedWrites,
        ("lost-flush", Ok([])) => Fault::LostFlush,
        ("failed-reset", Ok([])) => Fault::FailedReset,
        ("slow-errors", Ok(&[duration_ms])) => Fault::SlowErrorRecovery { duration_ms },
        ("dead-head", Ok(&[head, head_count])) if head < head_count => Fault::DeadHead {
            head,
            head_count: head_count.try_into()?,
        },
        ("slow", Ok(&[factor])) => {
            let factor = u16::try_from(factor).and_then(NonZeroU16::try_from);
            let factor =
                factor.map_err(|_| anyhow!("the factor in {text:?} must be from 1 to 65535"))?;
            Fault::Slowdown {
                factor: factor.get(),
            }
        }
        ("stall", Ok(&[duration_ms])) => Fault::Stall { duration_ms },
        ("dead-zone", Ok(&[zone])) => Fault::DeadZone { zone: ZoneId(zone) },
        ("read-only-zone", Ok(&[zone])) => Fault::ReadOnlyZone { zone: ZoneId(zone) },
        ("unreadable", Ok(&[zone, block])) => Fault::UnreadableBlock {
            zone: ZoneId(zone),
            block,
        },
        ("bit-flip", Ok(&[zone, block, bit])) => Fault::BitFlip {
            zone: ZoneId(zone),
            block,
            bit,
        },
        ("misdirect", Ok(&[zone, block])) => Fault::MisdirectedWrite {
            zone: ZoneId(zone),
            block,
        },
        _ => bail!("the fault is {text:?}, expected {FAULT_SYNTAX}"),
    }))
}

pub async fn run_drive_fault(arguments: DriveFaultArguments) -> Result<()> {
    let request = SetDriveFault {
        drive: arguments.drive,
        fault: parse_fault(&arguments.fault)?,
    };
    let cluster = arguments.admin.connect_to_any_seed().await?;
    call_node(&cluster, NodeId(arguments.node), &request).await
}
