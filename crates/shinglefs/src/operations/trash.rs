//! `trash list`, `trash restore` and `trash purge`.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use shinglefs_maintenance::{
    Omission, RestoreRequest, describe_trash, has_removed_directory, list_trash, purge_trash,
    restore_path,
};
use shinglefs_protocol::file::Attributes;
use shinglefs_protocol::trash::TrashEntry;
use shinglefs_protocol::{Error, FileError, InodeId};
use shinglefs_routing::ClusterClient;

use super::paths::{find_directory_path, format_path, resolve_directory};
use super::{
    LEADER_TIMEOUT, fetch_status, find_unreported_problem, format_table, wait_for_completion,
};
use crate::admin::AdminArguments;
use crate::config::Period;
use crate::process::print_line;

const NAME_EXISTS_REASON: &str = "the name exists; choose another with --as";

#[derive(clap::Subcommand)]
pub enum TrashCommand {
    /// List the removed files and trees, oldest first
    List {
        #[command(flatten)]
        admin: AdminArguments,
        /// Only those below this directory, in a mount of the cluster
        directory: Option<PathBuf>,
    },
    /// Bring back a removed file or tree, or what was removed from an existing directory
    Restore(RestoreArguments),
    /// Empty the trash for good
    Purge(AdminArguments),
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// Its path in a mount of the cluster
    path: PathBuf,
    /// Restore it under another name in the same directory
    #[arg(long = "as", value_name = "NAME")]
    new_name: Option<OsString>,
    /// Undo all removals in the tree up to this age, and not only the last deletion
    #[arg(long, value_name = "DURATION", value_parser = Period::parse_with_unit)]
    since: Option<Period>,
    /// Also restore the files that a program may have removed in its normal work
    #[arg(long = "all")]
    includes_ambiguous_removals: bool,
}

pub async fn run_trash(command: TrashCommand) -> Result<()> {
    match command {
        TrashCommand::List { admin, directory } => {
            run_list(&admin.connect().await?, directory).await
        }
        TrashCommand::Restore(arguments) => run_restore(arguments).await,
        TrashCommand::Purge(admin) => {
            purge_trash(&admin.connect().await?).await?;
            print_line("Purged the trash")
        }
    }
}

#[derive(Default)]
struct Listing {
    /// By parent.
    entries: BTreeMap<InodeId, Vec<TrashEntry>>,
    /// `None` for an inode that cannot be restored.
    targets: BTreeMap<InodeId, Option<Attributes>>,
}

impl Listing {
    async fn load(cluster: &ClusterClient) -> Result<Self> {
        let (mut listing, mut inodes) = (Self::default(), Vec::new());
        for shard in cluster.get_map().list_shards() {
            for entry in list_trash(cluster, InodeId::new(shard, 0), false).await? {
                inodes.push(entry.target.inode);
                listing.entries.entry(entry.parent).or_default().push(entry);
            }
        }
        listing.targets = describe_trash(cluster, inodes).await?;
        Ok(listing)
    }

    /// The counts include the removed entries below `top`.
    fn describe_tree(&self, top: &TrashEntry, path: &[u8]) -> [String; 6] {
        let (mut stack, mut entry_count, mut lost_count, mut size_bytes) = (vec![top], 0, 0, 0);
        while let Some(entry) = stack.pop() {
            entry_count += 1;
            match self.targets[&entry.target.inode] {
                Some(attributes) => {
                    size_bytes += attributes.allocated_bytes;
                    stack.extend(self.entries.get(&attributes.inode).into_iter().flatten());
                }
                None => lost_count += 1,
            }
        }
        [
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_nanos(top.time_ns))
                .to_string(),
            self.targets[&top.target.inode]
                .map_or("-".to_owned(), |attributes| attributes.uid.to_string()),
            entry_count.to_string(),
            lost_count.to_string(),
            ByteSize(size_bytes).to_string(),
            format_path(path),
        ]
    }
}

async fn run_list(cluster: &ClusterClient, directory: Option<PathBuf>) -> Result<()> {
    let top = match directory {
        Some(path) => resolve_directory(cluster, &path).await?,
        None => InodeId::ROOT,
    };
    let mut prefix = find_directory_path(cluster, top)
        .await?
        .context("the directory has been removed")?;
    prefix.push(b'/');
    let (listing, mut rows) = (Listing::load(cluster).await?, Vec::new());
    for (parent, entries) in &listing.entries {
        if !listing.targets.contains_key(parent)
            && let Some(parent_path) = find_directory_path(cluster, *parent).await?
        {
            for entry in entries {
                let path = [&parent_path, &b"/"[..], &entry.name].concat();
                rows.extend(
                    path.starts_with(&prefix)
                        .then(|| listing.describe_tree(entry, &path)),
                );
            }
        }
    }
    rows.sort();
    print_line(format_table(
        ["REMOVED", "OWNER", "ENTRIES", "RECLAIMED", "SIZE", "PATH"],
        rows,
    ))
}

async fn run_restore(arguments: RestoreArguments) -> Result<()> {
    let (cluster, path) = (
        arguments.admin.connect().await?,
        std::path::absolute(&arguments.path)?,
    );
    ensure!(
        arguments.new_name != Some(OsString::new()),
        "the name after --as is empty"
    );
    let has_own_entry = arguments.new_name.is_some() || path.is_symlink();
    let mut directories = path
        .ancestors()
        .skip(has_own_entry.into())
        .filter(|ancestor| ancestor.is_dir());
    let mut directory = directories.next().unwrap_or(&path);
    let mut inode = resolve_directory(&cluster, directory).await?;
    let summary = loop {
        let names = path.strip_prefix(directory)?.iter();
        let request = RestoreRequest {
            directory: inode,
            names: names.map(|name| name.as_bytes().to_vec().into()).collect(),
            new_name: arguments
                .new_name
                .clone()
                .map(|name| name.into_vec().into()),
            max_age: arguments.since.map(|period| period.0),
            includes_ambiguous_removals: arguments.includes_ambiguous_removals,
        };
        match restore_path(&cluster, request).await {
            Err(Error::File(FileError::NotFound)) => {}
            result => break result?,
        }
        // `directory` may have taken the name of a removed directory.
        let describe_error = || format!("{} is not in the trash", path.display());
        directory = directories.next().with_context(describe_error)?;
        inode = resolve_directory(&cluster, directory)
            .await
            .ok()
            .with_context(describe_error)?;
    };
    // The safety checks of later commands rely on the status.
    let status_update = wait_for_completion(Some(Period(LEADER_TIMEOUT)), async || {
        find_unreported_problem(&cluster, &fetch_status(&cluster).await?).await
    });
    if let Err(error) = status_update.await {
        eprintln!("warning: the status may not cover the restored files yet: {error:#}");
    }
    for (path, error) in &summary.failures {
        let reason = match error {
            _ if path.is_empty() || path.ends_with(b"/") => {
                "some of its entries have been purged".to_owned()
            }
            FileError::StaleInode | FileError::NotFound => {
                "its space has been reclaimed".to_owned()
            }
            FileError::AlreadyExists => NAME_EXISTS_REASON.to_owned(),
            error => error.to_string(),
        };
        eprintln!(
            "cannot restore {}/{}: {reason}",
            directory.display(),
            format_path(path)
        );
    }
    for path in &summary.damaged_paths {
        eprintln!(
            "restored {}/{}, but some of its bytes cannot be read while their drives are missing or damaged",
            directory.display(),
            format_path(path)
        );
    }
    for path in &summary.unreserved_paths {
        eprintln!(
            "restored {}/{}, but the space that fallocate had reserved for it is not available",
            directory.display(),
            format_path(path)
        );
    }
    for (path, omission) in &summary.omissions {
        let reason = match omission {
            Omission::NameExists => NAME_EXISTS_REASON,
            Omission::NameRemovedAgain => {
                "an earlier directory had that name too; restore its path with --as"
            }
            Omission::EarlierFile => {
                "an earlier file had that name too; restore its path with --as"
            }
            Omission::TemporaryFile => {
                "it may be a journal or a lock file, whose return can damage other files"
            }
            Omission::ActiveDirectory => {
                "a program that was writing to its directory may have removed it"
            }
        };
        eprintln!(
            "left out {}/{}: {reason}",
            directory.display(),
            format_path(path)
        );
    }
    if summary
        .omissions
        .iter()
        .any(|(_, omission)| !omission.is_name_taken())
    {
        eprintln!(
            "To undo an ambiguous removal, restore that file by its path. --all undoes all of them."
        );
    }
    let (restored_count, failure_count) = (
        summary.restored_count,
        summary.failures.len() + summary.omissions.len(),
    );
    print_line(format!("Restored {restored_count} entries"))?;
    if summary.skipped_count > 0 {
        print_line(format!(
            "{} entries of earlier deletions stay in the trash; --since restores them",
            summary.skipped_count
        ))?;
    }
    ensure!(
        failure_count == 0,
        "{failure_count} entries were not restored"
    );
    ensure!(
        summary.damaged_paths.is_empty(),
        "{} restored files are incomplete; `shinglefs fsck` lists their unreadable ranges",
        summary.damaged_paths.len()
    );
    ensure!(
        summary.unreserved_paths.is_empty(),
        "{} restored files have lost their reservation",
        summary.unreserved_paths.len()
    );
    ensure!(
        restored_count > 0,
        "{} exists, and nothing was removed from it; --as restores an earlier directory of that name",
        path.display()
    );
    check_earlier_directories(&cluster, &path).await?;
    // A symbolic link in `path` hides the ancestors of its target.
    let resolved_path = directory
        .canonicalize()?
        .join(path.strip_prefix(directory)?);
    check_earlier_directories(&cluster, &resolved_path.components().collect::<PathBuf>()).await
}

/// Fails if the trash has the contents of a directory that had `path` before.
async fn check_earlier_directories(cluster: &ClusterClient, path: &Path) -> Result<()> {
    for ancestor in path.ancestors().skip(1) {
        let Ok(parent) = resolve_directory(cluster, ancestor).await else {
            break;
        };
        let names = Vec::from_iter(
            path.strip_prefix(ancestor)?
                .iter()
                .map(|name| name.as_bytes()),
        );
        ensure!(
            !has_removed_directory(cluster, parent, &names).await?,
            "left out an earlier directory {}; restore {}/{} with --as",
            path.display(),
            ancestor.display(),
            format_path(names[0])
        );
    }
    Ok(())
}
