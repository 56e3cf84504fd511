//! The `shinglefs` command line. `docs/reference/configuration.md` describes the commands and their files.

mod admin;
mod bench;
mod config;
mod create;
mod credential_updates;
mod export;
mod format;
mod import;
mod init;
mod local;
mod memory_limit;
mod monitoring;
mod mount;
mod mount_helper;
mod mount_point;
mod node;
mod operations;
mod process;
mod status;
mod tree;
mod unmount_helper;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

use operations::{
    credentials, drives, file_info, fsck, inventory, link_fault, maintenance, metadata, mounts,
    quota, scrub, space, top, topology, trash, upgrade,
};
use process::{LogFormat, run_async};

/// A shared POSIX filesystem for AI training on SMR drives
#[derive(Parser)]
#[command(name = "shinglefs", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Format of the log on stderr; RUST_LOG selects its levels
    #[arg(
        long,
        global = true,
        value_name = "FORMAT",
        default_value = "text",
        display_order = 900
    )]
    log_format: LogFormat,
}

#[derive(Subcommand)]
enum Command {
    /// Start a small cluster, save checkpoints, kill two nodes and restore
    Demo(shinglefs_bench::DemoArguments),
    /// Run a cluster of emulated drives on this host
    #[command(subcommand)]
    Local(local::LocalCommand),
    /// Write the credentials and configuration files of a cluster
    Init(init::InitArguments),
    /// Label a node's drives, and create the emulated ones
    Format(format::FormatArguments),
    /// Run a storage node
    Node(node::NodeArguments),
    /// Create the filesystem on running, blank nodes; needed once
    Create(admin::AdminArguments),
    /// Mount the filesystem, and serve it until SIGTERM or an unmount
    Mount(mount::MountArguments),
    /// Copy a directory tree or a tar stream into the filesystem, in parallel
    Import(import::ImportArguments),
    /// Write a directory tree, or its changes, as a tar stream to standard output
    Export(export::ExportArguments),
    /// Remove, copy or measure a directory tree in a mount, in parallel
    #[command(subcommand)]
    Tree(tree::TreeCommand),
    /// Show health, capacity and repair progress
    Status(status::StatusArguments),
    /// Show what occupies the zones, by stream and segment state
    Space(admin::AdminArguments),
    /// Wait until all nodes are up and everything has full redundancy
    WaitHealthy(topology::WaitHealthyArguments),
    /// List the nodes, with their state and load
    ListNodes(admin::AdminArguments),
    /// List the data drives, with their id, state and path
    ListDrives(inventory::ListDrivesArguments),
    /// Show load and latency by user, mount and operation, and recent write bursts
    Top(top::TopArguments),
    /// List the mounts, with their id and host
    ListMounts(admin::AdminArguments),
    /// List the mounts that hold locks, or keep deleted files open
    ListHolders(mounts::ListHoldersArguments),
    /// End a mount, and release its locks and open files
    Evict(mounts::EvictArguments),
    /// Show the extents of a file, their segments and their drives
    FileInfo(file_info::FileInfoArguments),
    /// Limit and show the bytes and inodes of directory trees and users
    #[command(subcommand)]
    Quota(quota::QuotaCommand),
    /// Set and show the users' weights and rate limits
    #[command(subcommand)]
    Share(operations::share::ShareCommand),
    /// List, restore and purge deleted files
    #[command(subcommand)]
    Trash(trash::TrashCommand),
    /// Prepare a node for a restart, or return it to service
    Maintenance(maintenance::MaintenanceArguments),
    /// Show the versions of all processes, or complete an upgrade
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// Move all data off a node or a drive
    Drain(topology::DrainArguments),
    /// Forget a stopped node or an absent drive that holds no data
    Remove(topology::RemoveArguments),
    /// Add metadata shards
    SetShards(topology::SetShardsArguments),
    /// Issue, renew, show and revoke credentials
    #[command(subcommand)]
    Credentials(credentials::CredentialsCommand),
    /// Verify all stored blocks now, and repair the damaged ones
    Scrub(scrub::ScrubArguments),
    /// Check that the namespace, the extents and the zones agree
    Fsck(fsck::FsckArguments),
    /// List, copy, export and recover the metadata
    #[command(subcommand)]
    Metadata(metadata::MetadataCommand),
    /// Show the state of every zone of a data drive
    ZoneMap(drives::ZoneMapArguments),
    /// Switch the timing model of all emulated drives
    DriveModel(drives::DriveModelArguments),
    /// Inject a fault into an emulated drive
    DriveFault(drives::DriveFaultArguments),
    /// Replace the faults of an emulated link; without options, clear them
    LinkFault(link_fault::LinkFaultArguments),
    /// Run a benchmark
    #[command(subcommand)]
    Bench(Box<bench::BenchCommand>),
    /// Inject faults under load, and check the recorded history against the promises
    #[command(subcommand)]
    FaultTest(shinglefs_faults::FaultTestCommand),
    /// Print the completion script of a shell
    Completions { shell: clap_complete::Shell },
}

fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Demo(arguments) => {
            mount_point::check_fuse_device()?;
            shinglefs_bench::run_demo(arguments)
        }
        Command::Local(command) => run_async(local::run_local(command)),
        Command::Init(arguments) => init::run_init(arguments),
        Command::Format(arguments) => run_async(format::run_format(arguments)),
        Command::Node(arguments) => node::run_node(arguments),
        Command::Create(arguments) => run_async(create::run_create(arguments)),
        Command::Mount(arguments) => mount::run_mount(arguments),
        Command::Import(arguments) => import::run_import(arguments),
        Command::Export(arguments) => export::run_export(arguments),
        Command::Tree(command) => run_async(tree::run_tree(command)),
        Command::Status(arguments) => run_async(status::run_status(arguments)),
        Command::Space(arguments) => run_async(space::run_space(arguments)),
        Command::WaitHealthy(arguments) => run_async(topology::run_wait_healthy(arguments)),
        Command::ListNodes(arguments) => run_async(inventory::run_list_nodes(arguments)),
        Command::ListDrives(arguments) => run_async(inventory::run_list_drives(arguments)),
        Command::Top(arguments) => run_async(top::run_top(arguments)),
        Command::ListMounts(arguments) => run_async(mounts::run_list_mounts(arguments)),
        Command::ListHolders(arguments) => run_async(mounts::run_list_holders(arguments)),
        Command::Evict(arguments) => run_async(mounts::run_evict(arguments)),
        Command::FileInfo(arguments) => run_async(file_info::run_file_info(arguments)),
        Command::Quota(command) => run_async(quota::run_quota(command)),
        Command::Share(command) => run_async(operations::share::run_share(command)),
        Command::Trash(command) => run_async(trash::run_trash(command)),
        Command::Maintenance(arguments) => run_async(maintenance::run_maintenance(arguments)),
        Command::Upgrade(command) => run_async(upgrade::run_upgrade(command)),
        Command::Drain(arguments) => run_async(topology::run_drain(arguments)),
        Command::Remove(arguments) => run_async(topology::run_remove(arguments)),
        Command::SetShards(arguments) => run_async(topology::run_set_shards(arguments)),
        Command::Credentials(command) => run_async(credentials::run_credentials(command)),
        Command::Scrub(arguments) => run_async(scrub::run_scrub(arguments)),
        Command::Fsck(arguments) => run_async(fsck::run_fsck(arguments)),
        Command::Metadata(command) => run_async(metadata::run_metadata(command)),
        Command::ZoneMap(arguments) => run_async(drives::run_zone_map(arguments)),
        Command::DriveModel(arguments) => run_async(drives::run_drive_model(arguments)),
        Command::LinkFault(arguments) => run_async(link_fault::run_link_fault(arguments)),
        Command::DriveFault(arguments) => run_async(drives::run_drive_fault(arguments)),
        Command::Bench(command) => bench::run_bench(*command),
        Command::FaultTest(command) => shinglefs_faults::run_fault_test(command),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "shinglefs", &mut script);
            process::print_line(String::from_utf8(script)?.trim_end())
        }
    }
}

fn main() {
    let program = std::path::PathBuf::from(std::env::args_os().next().unwrap_or_default());
    if program.ends_with(mount_helper::PROGRAM_NAME) {
        let arguments = mount_helper::MountHelperArguments::parse();
        let result = run_async(mount_helper::run_mount_helper(arguments));
        process::exit_process(result, mount_helper::FAILURE_EXIT_CODE);
    }
    if program.ends_with(unmount_helper::PROGRAM_NAME) {
        let arguments = unmount_helper::UnmountHelperArguments::parse();
        let result = unmount_helper::run_unmount_helper(arguments);
        process::exit_process(result, mount_helper::FAILURE_EXIT_CODE);
    }
    let arguments = Arguments::parse();
    let is_server = matches!(arguments.command, Command::Node(_) | Command::Mount(_));
    let result = process::initialize_process(arguments.log_format, is_server)
        .and_then(|()| run_command(arguments.command));
    process::exit_process(result, libc::EXIT_FAILURE)
}
