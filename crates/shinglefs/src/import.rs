//! `import`: copies a directory tree or a tar stream into the filesystem, without a mount.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use shinglefs_import::{Outcome, import_entries, open_destination, read_archive, read_directory};

use crate::config::{ConfigFile, MountConfig, Period};
use crate::mount::{connect_client, count_workers};
use crate::process::{print_line, run_on_workers};

/// So many failures have a common cause, such as a full cluster.
const MAX_FAILURE_COUNT: u64 = 100;

#[derive(clap::Args)]
pub struct ImportArguments {
    /// A mount's configuration file
    #[arg(long, value_name = "FILE", default_value = "/etc/shinglefs/mount.toml")]
    config: PathBuf,
    /// How long to wait for the cluster at the start
    #[arg(long, value_name = "DURATION", default_value = "10s")]
    timeout: Period,
    /// Do not read each file back and compare it with the source
    #[arg(long = "no-verify")]
    is_verification_skipped: bool,
    /// Also apply the removals of an archive from `export --since`
    #[arg(long = "incremental")]
    is_incremental: bool,
    /// A directory, an uncompressed tar file, or - for a tar stream on standard input
    source: PathBuf,
    /// A directory, as a path from the root of the filesystem; its parent must exist
    destination: PathBuf,
}

pub fn run_import(arguments: ImportArguments) -> Result<()> {
    let config = MountConfig::load(&arguments.config)?;
    run_on_workers(count_workers(&config), import_source(&config, arguments))
}

async fn import_source(config: &MountConfig, arguments: ImportArguments) -> Result<()> {
    let ImportArguments {
        source,
        destination,
        ..
    } = &arguments;
    let template = "{wide_bar} {msg} entries, {decimal_bytes}, {decimal_bytes_per_sec}, {elapsed}";
    let bar = ProgressBar::no_length().with_style(ProgressStyle::with_template(template)?);
    let entries = if source.as_os_str() == "-" {
        read_archive(std::io::stdin(), arguments.is_incremental).boxed()
    } else if source.is_dir() {
        ensure!(
            !arguments.is_incremental,
            "--incremental needs an archive, but {source:?} is a directory"
        );
        let (bar, root) = (bar.clone(), source.clone());
        if !bar.is_hidden() {
            std::thread::spawn(move || bar.set_length(shinglefs_import::sum_file_sizes(&root)));
        }
        read_directory(source.clone()).boxed()
    } else {
        let file =
            std::fs::File::open(source).with_context(|| format!("cannot open {source:?}"))?;
        bar.set_length(file.metadata()?.len());
        read_archive(file, arguments.is_incremental).boxed()
    };
    let client = connect_client(config, arguments.timeout).await?;
    let inode = open_destination(&client, destination).await.with_context(|| {
        format!("cannot create {destination:?}; DESTINATION starts at the root of the filesystem, without a mount point")
    })?;
    bar.enable_steady_tick(Duration::from_millis(200));
    let [
        mut copied_count,
        mut copied_bytes,
        mut skipped_count,
        mut failure_count,
    ] = [0; 4];
    let report_outcome = |outcome| {
        match outcome {
            Outcome::Copied { size_bytes } => {
                copied_count += 1;
                copied_bytes += size_bytes;
                bar.inc(size_bytes);
            }
            Outcome::Skipped { size_bytes } => {
                skipped_count += 1;
                bar.inc(size_bytes);
            }
            Outcome::Directory => {}
            Outcome::Failed(error) => {
                failure_count += 1;
                bar.suspend(|| tracing::error!("{error:#}"));
                ensure!(
                    failure_count < MAX_FAILURE_COUNT,
                    "stopped after {failure_count} failures"
                );
            }
        }
        bar.set_message((copied_count + skipped_count).to_string());
        Ok(())
    };
    let result = import_entries(
        &client,
        entries,
        inode,
        !arguments.is_verification_skipped,
        report_outcome,
    )
    .await;
    bar.finish_and_clear();
    print_line(format!(
        "Copied {copied_count} entries with {} in {:.1} s, and skipped {skipped_count} unchanged ones.",
        DecimalBytes(copied_bytes),
        bar.elapsed().as_secs_f64()
    ))?;
    // The end of the session frees the files that were not completed.
    let close_result = client.close().await;
    result?;
    close_result?;
    ensure!(
        failure_count == 0,
        "{failure_count} entries failed; the same command resumes the import"
    );
    Ok(())
}
