//! Stops a node at an exact step of cleaning or of a two-phase commit, so that the driver can kill
//! it or delay it there.
//!
//! A breakpoint is a file that is named after the step. The first node to reach the step removes
//! the file and sends itself SIGSTOP. Without [`DIRECTORY_VARIABLE`], a node has no breakpoints.

use std::fmt::Debug;
use std::fs;
use std::path::PathBuf;

use rustix::process::{Signal, getpid, kill_process};
use shinglefs_maintenance::CLEANING_STEPS;
use shinglefs_metadata::TRANSACTION_STEPS;
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::Context;
use tracing_subscriber::registry::LookupSpan;

/// The environment variable that names the directory of the breakpoints.
pub(crate) const DIRECTORY_VARIABLE: &str = "SHINGLEFS_BREAKPOINT_DIRECTORY";

struct Breakpoints {
    directory: PathBuf,
}

impl<S: Subscriber> Layer<S> for Breakpoints {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        if *event.metadata().level() != Level::TRACE {
            return;
        }
        event.record(&mut |_: &Field, value: &dyn Debug| {
            let text = format!("{value:?}");
            if let Some(step) = CLEANING_STEPS
                .iter()
                .chain(TRANSACTION_STEPS)
                .find(|step| text.contains(**step))
                && fs::remove_file(self.directory.join(step)).is_ok()
            {
                kill_process(getpid(), Signal::STOP).expect("a process may signal itself");
            }
        });
    }
}

/// Returns the layer that implements breakpoints, if the driver has started this process.
pub fn create_layer<S: Subscriber + for<'a> LookupSpan<'a>>() -> Option<impl Layer<S>> {
    let directory = std::env::var_os(DIRECTORY_VARIABLE)?.into();
    let targets = [
        "shinglefs_rpc::server",
        "shinglefs_maintenance::worker",
        "shinglefs_metadata::leader",
    ];
    let filter = Targets::new().with_targets(targets.map(|target| (target, Level::TRACE)));
    Some(Breakpoints { directory }.with_filter(filter))
}
