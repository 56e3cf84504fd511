//! `export`: writes a directory tree as a tar stream, without a mount.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, IsTerminal, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use shinglefs_import::{Manifests, export_tree, open_source};
use tempfile::NamedTempFile;

use crate::config::{ConfigFile, MountConfig, Period};
use crate::mount::{connect_client, count_workers};
use crate::process::run_on_workers;

const OUTPUT_BUFFER_BYTES: usize = 256 * 1024;

#[derive(clap::Args)]
pub struct ExportArguments {
    /// A mount's configuration file
    #[arg(long, value_name = "FILE", default_value = "/etc/shinglefs/mount.toml")]
    config: PathBuf,
    /// How long to wait for the cluster at the start
    #[arg(long, value_name = "DURATION", default_value = "10s")]
    timeout: Period,
    /// Record the exported versions here, for a later --since
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// Export only what differs from this manifest
    #[arg(long, value_name = "MANIFEST")]
    since: Option<PathBuf>,
    /// List the paths that were removed since then, each with a NUL
    #[arg(long, value_name = "FILE", requires = "since")]
    removals: Option<PathBuf>,
    /// A directory, as a path from the root of the filesystem
    path: PathBuf,
}

/// A file that replaces its path only once the export is complete.
struct PendingFile(Option<(NamedTempFile, PathBuf)>);

impl PendingFile {
    fn create(path: Option<PathBuf>) -> Result<(Self, Box<dyn Write>)> {
        let Some(path) = path else {
            return Ok((Self(None), Box::new(io::sink())));
        };
        let is_replaceable = path
            .symlink_metadata()
            .map_or(true, |metadata| metadata.is_file());
        ensure!(is_replaceable, "{path:?} is not a regular file");
        let file = NamedTempFile::new_in(
            std::path::absolute(&path)?
                .parent()
                .unwrap_or(Path::new("/")),
        )
        .with_context(|| format!("cannot create {path:?}"))?;
        let writer = BufWriter::new(file.as_file().try_clone()?);
        Ok((Self(Some((file, path))), Box::new(writer)))
    }

    fn commit(self) -> Result<()> {
        if let Some((file, path)) = self.0 {
            file.as_file().sync_all()?;
            file.persist(&path)
                .with_context(|| format!("cannot create {path:?}"))?;
        }
        Ok(())
    }
}

pub fn run_export(arguments: ExportArguments) -> Result<()> {
    ensure!(
        !io::stdout().is_terminal(),
        "the archive goes to standard output, which is a terminal"
    );
    let config = MountConfig::load(&arguments.config)?;
    run_on_workers(count_workers(&config), export_path(&config, arguments))
}

async fn export_path(config: &MountConfig, arguments: ExportArguments) -> Result<()> {
    let previous = arguments.since.map(|path| {
        let file = File::open(&path).with_context(|| format!("cannot open {path:?}"))?;
        anyhow::Ok(Box::new(BufReader::new(file)) as Box<dyn BufRead>)
    });
    let (manifest, manifest_writer) = PendingFile::create(arguments.manifest)?;
    let (removals, removal_writer) = PendingFile::create(arguments.removals)?;
    let client = connect_client(config, arguments.timeout).await?;
    let cluster = client.cluster().get_map().parameters.cluster;
    let mut manifests = Manifests::new(
        cluster,
        previous.transpose()?,
        manifest_writer,
        removal_writer,
    )?;
    let root = open_source(&client, &arguments.path).await.with_context(|| {
        format!("cannot open {:?}; PATH starts at the root of the filesystem, without a mount point", arguments.path)
    })?;
    let style =
        ProgressStyle::with_template("{decimal_bytes}, {decimal_bytes_per_sec}, {elapsed}")?;
    let bar = ProgressBar::no_length().with_style(style);
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let writer = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, bar.wrap_write(&output));
    let result = export_tree(&client, root, &mut manifests, writer).await;
    bar.finish_and_clear();
    let close_result = client.close().await;
    let summary = result?;
    close_result?;
    // A manifest must not outlive its archive in a power cut.
    if output.metadata()?.is_file() {
        output.sync_all().context("cannot write the archive")?;
    }
    removals.commit()?;
    manifest.commit()?;
    eprintln!(
        "Exported {} entries with {} in {:.1} s. {} are unchanged, {} removed, and {} changed while they were read.",
        summary.member_count,
        DecimalBytes(summary.size_bytes),
        bar.elapsed().as_secs_f64(),
        summary.unchanged_count,
        summary.removed_count,
        summary.changed_count,
    );
    Ok(())
}
