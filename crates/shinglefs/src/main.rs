//! The `shinglefs` command line. `docs/configuration.md` describes the commands and their files.

mod admin;
mod bench;
mod config;
mod drive_commands;
mod format;
mod init;
mod local;
mod mount;
mod mount_point;
mod node;
mod process;
mod space;
mod status;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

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
    /// Show health, capacity and repair progress
    Status(status::StatusArguments),
    /// Show what occupies the zones, by stream and segment state
    Space(admin::AdminArguments),
    /// Check that the namespace, the extents and the zones agree
    Fsck(admin::FsckArguments),
    /// Show the state of every zone of a data drive
    ZoneMap(drive_commands::ZoneMapArguments),
    /// Switch the timing model of all emulated drives
    DriveModel(drive_commands::DriveModelArguments),
    /// Inject a fault into an emulated drive
    DriveFault(drive_commands::DriveFaultArguments),
    /// Run a benchmark
    #[command(subcommand)]
    Bench(Box<bench::BenchCommand>),
    /// Inject faults under load, and check the recorded history against the promises
    #[command(subcommand)]
    FaultTest(shinglefs_faults::FaultTestCommand),
}

fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Demo(arguments) => shinglefs_bench::run_demo(arguments),
        Command::Local(command) => run_async(local::run_local(command)),
        Command::Init(arguments) => init::run_init(arguments),
        Command::Format(arguments) => run_async(format::run_format(arguments)),
        Command::Node(arguments) => node::run_node(arguments),
        Command::Create(arguments) => run_async(admin::run_create(arguments)),
        Command::Mount(arguments) => mount::run_mount(arguments),
        Command::Status(arguments) => run_async(status::run_status(arguments)),
        Command::Space(arguments) => run_async(space::run_space(arguments)),
        Command::Fsck(arguments) => run_async(admin::run_fsck(arguments)),
        Command::ZoneMap(arguments) => run_async(drive_commands::run_zone_map(arguments)),
        Command::DriveModel(arguments) => run_async(drive_commands::run_drive_model(arguments)),
        Command::DriveFault(arguments) => run_async(drive_commands::run_drive_fault(arguments)),
        Command::Bench(command) => bench::run_bench(*command),
        Command::FaultTest(command) => shinglefs_faults::run_fault_test(command),
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let is_server = matches!(arguments.command, Command::Node(_) | Command::Mount(_));
    let result = process::initialize_process(arguments.log_format, is_server)
        .and_then(|()| run_command(arguments.command));
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("{}{error:#}", process::ERROR_PREFIX);
            ExitCode::FAILURE
        }
    }
}
