//! `metadata`: copies and exports of the metadata, and the recovery of groups without a quorum.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use bytesize::ByteSize;
use shinglefs_client::{Client, ClientConfig};
use shinglefs_environment::Environment;
use shinglefs_import::duplicate_file;
use shinglefs_maintenance::{check_filesystem, repair_namespace};
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::{Error, GroupId, NodeId};
use shinglefs_recovery::{
    DRIVE_SCAN_TIMEOUT, GroupPlan, RecoveryOptions, Source, Survey, check_accepted_loss,
    clear_displayed_plans, export_metadata, plan_recovery, record_displayed_plans,
    replace_all_copies, restore_groups,
};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::RpcClient;

use super::fsck::print_lost_ranges;
use super::node_record::publish_node_record;
use super::{fetch_status, format_table, wait_for_completion};
use crate::admin::{AdminArguments, Connector};
use crate::config::Endpoint;
use crate::credential_updates::apply_revocations;
use crate::process::print_line;

/// A leader that has just lost its quorum refuses a restore until it steps down.
const RESTORE_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RESTORE_RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum MetadataCommand {
    /// List the replicas and copies of each group; works without a quorum
    List(AdminArguments),
    /// Replace the copies on the data drives now
    Copy(AdminArguments),
    /// Write the cluster map and every shard to files
    Export {
        #[command(flatten)]
        admin: AdminArguments,
        /// The directory to create
        output_directory: PathBuf,
    },
    /// Start the groups that have lost most voters again, each from its most recent source
    #[command(visible_alias = "restore")]
    Recover(RecoverArguments),
}

#[derive(clap::Args)]
pub struct RecoverArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// An export, as a source besides the replicas and copies
    #[arg(long = "from", value_name = "DIRECTORY")]
    export_directory: Option<PathBuf>,
    /// Nodes that will never return with their metadata drives; all others must answer
    #[arg(long = "destroyed", value_name = "HOST:PORT", value_delimiter = ',')]
    destroyed_nodes: Vec<Endpoint>,
    /// Start a shard that has no source without its files
    #[arg(long = "allow-empty")]
    is_empty_shard_allowed: bool,
    /// Prefer the state that a replica preserved when it was found to differ
    #[arg(long = "preserved")]
    prefers_preserved_states: bool,
    /// Accept the stated loss and recover; without it, nothing changes
    #[arg(long = "accept-loss")]
    is_loss_accepted: bool,
}

pub async fn run_metadata(command: MetadataCommand) -> Result<()> {
    let result = match command {
        MetadataCommand::List(admin) => list_sources(&admin).await,
        MetadataCommand::Copy(admin) => refresh_copies(&admin).await,
        MetadataCommand::Export {
            admin,
            output_directory,
        } => export_groups(&admin, output_directory).await,
        MetadataCommand::Recover(arguments) => recover_groups(arguments).await,
    };
    result.map_err(|error| match error.downcast_ref() {
        Some(Error::InvalidRequest { reason }) => anyhow!("{reason}"),
        _ => error,
    })
}

async fn collect_survey(
    Connector {
        access,
        network,
        rpc,
    }: &Connector,
) -> Survey {
    let collect = |rpc| Survey::collect(rpc, access.id.0, access.list_seeds());
    let survey = collect(rpc.clone()).await;
    let serials = survey.list_revoked_serials();
    if serials.is_empty() {
        return survey;
    }
    // A revoked node must be no source and no voter. New connections verify every certificate again.
    apply_revocations(&serials, network);
    collect(RpcClient::new(Arc::new(network.clone()))).await
}

fn format_time(time: Timestamp) -> String {
    humantime::format_rfc3339_seconds(time.into()).to_string()
}

fn format_nodes(nodes: impl IntoIterator<Item = NodeId>) -> String {
    let nodes = std::collections::BTreeSet::from_iter(nodes);
    let ids = Vec::from_iter(nodes.iter().map(|node| node.0.to_string()));
    if ids.is_empty() {
        "-".to_owned()
    } else {
        ids.join(",")
    }
}

async fn list_sources(admin: &AdminArguments) -> Result<()> {
    let survey = collect_survey(&admin.create_connector()?).await;
    for error in (survey.silent_nodes.values()).chain(survey.scan_errors.values()) {
        eprintln!("warning: {error}");
    }
    let rows = survey.list_groups().into_iter().map(|group| {
        let copies = survey.list_copies(group);
        let copy_time = copies.iter().map(|(_, header)| header.time).max();
        [
            group.to_string(),
            if survey.has_quorum(group) {
                "yes"
            } else {
                "no"
            }
            .to_owned(),
            format_nodes(
                survey
                    .list_replicas(group)
                    .iter()
                    .map(|replica| replica.member.node),
            ),
            format_nodes(copies.iter().map(|(node, _)| *node)),
            copy_time.map_or("-".to_owned(), format_time),
        ]
    });
    print_line(format_table(
        [
            "GROUP",
            "QUORUM",
            "REPLICA_NODES",
            "COPY_NODES",
            "LAST_COPY",
        ],
        rows,
    ))
}

async fn refresh_copies(admin: &AdminArguments) -> Result<()> {
    request_copies(&admin.connect().await?).await?;
    list_sources(admin).await
}

/// Waits for every node, and fails if any keeps an outdated copy.
async fn request_copies(cluster: &ClusterClient) -> Result<(), Error> {
    let full_drives = replace_all_copies(cluster, &cluster.get_map()).await?;
    (full_drives.first()).map_or(Ok(()), |&drive| Err(Error::NoEmptyZone { drive }))
}

async fn export_groups(admin: &AdminArguments, output_directory: PathBuf) -> Result<()> {
    let size = ByteSize(export_metadata(&admin.connect().await?, &output_directory).await?);
    print_line(format!(
        "Exported {size} to {}.",
        output_directory.display()
    ))
}

fn describe_plan(plan: &GroupPlan) -> String {
    let describe_changes = |time| format!("its changes after {}", format_time(time));
    let source = &plan.source;
    let loss = match source {
        Source::Replica(..) => "the changes that this replica had not received".to_owned(),
        Source::Preserved(..) => "its changes since the difference was found".to_owned(),
        Source::Copy(_, header) | Source::File(_, header) => describe_changes(header.time),
        Source::CachedMap(_) => "the changes that this node had not received".to_owned(),
        Source::Empty => "all of its files".to_owned(),
    };
    let nodes = format_nodes(plan.voters.iter().copied());
    format!(
        "The {} starts again on nodes {nodes} from {source}, and loses {loss}.",
        plan.group
    )
}

async fn recover_groups(arguments: RecoverArguments) -> Result<()> {
    let connector = arguments.admin.create_connector()?;
    let options = RecoveryOptions {
        export_directory: arguments.export_directory,
        destroyed_addresses: Vec::from_iter(
            arguments.destroyed_nodes.into_iter().map(|node| node.0),
        ),
        is_empty_shard_allowed: arguments.is_empty_shard_allowed,
        prefers_preserved_states: arguments.prefers_preserved_states,
    };
    let deadline = Instant::now() + RESTORE_RETRY_TIMEOUT;
    let (survey, plans) = loop {
        let mut survey = collect_survey(&connector).await;
        let plans = plan_recovery(&mut survey, &options).await?;
        for plan in &plans {
            for (source, error) in &plan.damaged_sources {
                print_line(format!("The {} cannot use {source}: {error}.", plan.group))?;
            }
            print_line(describe_plan(plan))?;
            if plan.is_source_divergent {
                print_line(
                    "That replica differs from the state that was served, so files may have wrong contents. \
                     To use a copy or an export, stop its node and name it with --destroyed.",
                )?;
            }
        }
        let failed_nodes = survey.list_failed_metadata_drives();
        if plans.is_empty() {
            print_line("Every group has a quorum, so none is restored.")?;
        } else if !failed_nodes.is_empty() {
            print_line(format!(
                "The metadata drives of nodes {} do not work now, and may hold more recent replicas.",
                format_nodes(failed_nodes)
            ))?;
        }
        let absent_drives = survey.list_absent_drives(&plans);
        if !plans.is_empty() && !absent_drives.is_empty() {
            print_line(format!(
                "{} data drives of nodes {} are absent or have failed. They may hold more recent copies, and the data of files.",
                absent_drives.len(),
                format_nodes(absent_drives.into_iter().map(|(node, _)| node))
            ))?;
        }
        if plans.iter().any(|plan| plan.group == GroupId::ClusterMap) {
            print_line(
                "Lost changes of the cluster map can include revocations, drains and maintenance modes.",
            )?;
        }
        if plans.iter().any(|plan| plan.group != GroupId::ClusterMap) {
            print_line(
                "The data of lost changes is erased. Files whose data was freed since then, or cleaned for lack of space, fail with EIO.",
            )?;
        }
        if !arguments.is_loss_accepted {
            record_displayed_plans(&survey, &plans).await?;
            return print_line("Nothing was changed. To proceed, add --accept-loss.");
        }
        check_accepted_loss(&survey, &plans)?;
        match restore_groups(&survey, &plans, &Environment::from_system()).await {
            Err(error @ Error::Unavailable { .. }) if Instant::now() < deadline => {
                eprintln!("warning: {error}; planning again");
                tokio::time::sleep(RESTORE_RETRY_INTERVAL).await;
            }
            result => break result.map(|()| (survey, plans))?,
        }
    };
    clear_displayed_plans(&survey).await?;
    let cluster = connector.connect_to_leader(DRIVE_SCAN_TIMEOUT).await?;
    wait_for_completion(None, async || {
        let status = fetch_status(&cluster).await?;
        let is_unfenced = |group| {
            (plans.iter())
                .any(|plan| plan.group == group && status.map.get_min_term(group) < plan.term)
        };
        let report = (status.groups.iter())
            .find(|report| report.leader.is_none() || is_unfenced(report.group));
        Ok(report.map(|report| format!("the {} has no leader", report.group)))
    })
    .await?;
    let fence_destroyed_nodes = async {
        if options.destroyed_addresses.is_empty() {
            return Ok(());
        }
        publish_node_record(&cluster, fetch_status(&cluster).await?.map).await
    };
    let print_change = |description: String| {
        print_line(format!("repaired: {}", description.escape_debug())).map_err(|error| {
            let reason = format!("cannot print a repair: {error:#}");
            Error::Unavailable { reason }
        })
    };
    let client = &Client::new(cluster.clone(), ClientConfig::default());
    let repair = async {
        repair_namespace(&cluster, &print_change, &|parent, name| {
            Box::pin(duplicate_file(client, parent, name))
        })
        .await
    };
    let (fence_result, repair_result) = tokio::join!(fence_destroyed_nodes, repair);
    client.close().await?;
    // They record the new terms, so that a second recovery from the same source issues other ids.
    // A plan omits the groups that an earlier plan or an interrupted command has restored.
    if (!plans.is_empty() || survey.has_outdated_copies())
        && let Err(error) = request_copies(&cluster).await
    {
        eprintln!("warning: not all copies were replaced; run `shinglefs metadata copy`: {error}");
    }
    fence_result.context("the destroyed nodes may still serve the old state")?;
    repair_result.context(
        "cannot make the shards agree; stop the applications, and run this command again",
    )?;
    let is_outdated = |plan: &GroupPlan| {
        plan.group != GroupId::ClusterMap
            && matches!(plan.source, Source::Copy(..) | Source::File(..))
    };
    if plans.iter().any(is_outdated) {
        match check_filesystem(&cluster).await {
            Ok(report) => print_lost_ranges(&report)?,
            Err(error) => eprintln!("warning: cannot list the unreadable files: {error}"),
        }
    }
    print_line("The metadata is recovered. `shinglefs fsck` lists the unreadable files.")
}
