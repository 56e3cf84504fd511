//! `tree`: commands on a directory tree in a mount. They need no credentials.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use shinglefs_tree::{Progress, clone_tree, copy_tree, measure_tree, remove_tree, set_tree_seal};

use crate::process::print_line;

#[derive(clap::Subcommand)]
pub enum TreeCommand {
    /// Move a tree to the trash, like `rm -rf`
    Remove { path: PathBuf },
    /// Make DESTINATION a copy of the directory SOURCE, like `cp -aT`; repeat it to resume
    Copy {
        source: PathBuf,
        destination: PathBuf,
    },
    /// Do the same within one mount, without copying data: each file shares the bytes of its source
    Clone {
        source: PathBuf,
        destination: PathBuf,
    },
    /// Make a directory and all below it immutable on every mount, which also lets mounts cache them
    Seal { path: PathBuf },
    /// Make a sealed tree changeable again
    Unseal { path: PathBuf },
    /// Count the files, directories and bytes of a tree
    Usage {
        path: PathBuf,
        /// Print a JSON object
        #[arg(long = "json")]
        is_json: bool,
    },
}

struct ProgressReport {
    bar: ProgressBar,
    size_bytes: AtomicU64,
    failure_count: AtomicU64,
}

impl Progress for ProgressReport {
    fn add_entries(&self, entry_count: usize, size_bytes: u64) {
        self.bar.inc(entry_count as u64);
        if size_bytes > 0 {
            let total_bytes = self.size_bytes.fetch_add(size_bytes, Relaxed) + size_bytes;
            self.bar
                .set_message(format!("{}, ", DecimalBytes(total_bytes)));
        }
    }

    fn add_failure(&self, error: anyhow::Error) {
        self.failure_count.fetch_add(1, Relaxed);
        self.bar.suspend(|| tracing::error!("{error:#}"));
    }
}

pub async fn run_tree(command: TreeCommand) -> Result<()> {
    let style = ProgressStyle::with_template("{human_pos} entries, {msg}{per_sec:0}, {elapsed}")?;
    let bar = ProgressBar::no_length().with_style(style);
    bar.enable_steady_tick(Duration::from_millis(200));
    let report = Arc::new(ProgressReport {
        bar: bar.clone(),
        size_bytes: AtomicU64::new(0),
        failure_count: AtomicU64::new(0),
    });
    let format_count = || {
        format!(
            "{} entries in {:.1} s",
            bar.position(),
            bar.elapsed().as_secs_f64()
        )
    };
    let run_command = async {
        anyhow::Ok(match command {
            TreeCommand::Remove { path } => {
                remove_tree(&path, report.clone()).await?;
                format!("Removed {}.", format_count())
            }
            TreeCommand::Copy {
                source,
                destination,
            } => {
                // Each copy then starts with the mode of its source.
                rustix::process::umask(rustix::fs::Mode::empty());
                copy_tree(&source, &destination, report.clone()).await?;
                let size = DecimalBytes(report.size_bytes.load(Relaxed));
                format!("Copied or found unchanged {}, with {size}.", format_count())
            }
            TreeCommand::Clone {
                source,
                destination,
            } => {
                clone_tree(&source, &destination, report.clone()).await?;
                let size = DecimalBytes(report.size_bytes.load(Relaxed));
                format!("Cloned or found unchanged {}, with {size}.", format_count())
            }
            TreeCommand::Seal { path } => {
                set_tree_seal(&path, true, report.clone()).await?;
                format!("Sealed {}.", format_count())
            }
            TreeCommand::Unseal { path } => {
                set_tree_seal(&path, false, report.clone()).await?;
                format!("Unsealed {}.", format_count())
            }
            TreeCommand::Usage { path, is_json } => {
                match measure_tree(&path, report.clone()).await? {
                    usage if is_json => serde_json::to_string_pretty(&usage)?,
                    usage => format!(
                        "{} files and {} directories, with a size of {} of which {} are allocated.",
                        usage.file_count,
                        usage.directory_count,
                        DecimalBytes(usage.size_bytes),
                        DecimalBytes(usage.allocated_bytes)
                    ),
                }
            }
        })
    };
    let summary = run_command.await;
    bar.finish_and_clear();
    print_line(summary?)?;
    let failure_count = report.failure_count.load(Relaxed);
    ensure!(failure_count == 0, "{failure_count} entries failed");
    Ok(())
}
