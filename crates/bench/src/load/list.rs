//! Lists directories, with one bit of memory per expected entry.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use crate::Report;
use anyhow::{Context, Result, ensure};
use shinglefs_client::{Client, ClientConfig};
use shinglefs_protocol::InodeId;
use shinglefs_routing::ClusterClient;
use tokio::time::Instant;

use super::tree::Tree;

const BATCH_ENTRY_COUNT: usize = 1024;

#[derive(Debug, clap::Args)]
pub struct ListArguments {
    /// List through this mount instead of the client library
    #[arg(long = "mount", value_name = "PATH")]
    mount_path: Option<PathBuf>,
}

/// Checks that a listing has the name of each index of a range exactly once.
struct ListingChecker {
    indexes: Range<u32>,
    seen_bits: Vec<u64>,
    entry_count: usize,
}

impl ListingChecker {
    fn new(indexes: Range<u32>) -> Self {
        Self {
            seen_bits: vec![0; indexes.len().div_ceil(64)],
            indexes,
            entry_count: 0,
        }
    }

    fn add_name(&mut self, name: &[u8]) -> Result<()> {
        let name = String::from_utf8_lossy(name);
        let index = (name
            .parse()
            .ok()
            .filter(|index| self.indexes.contains(index)))
        .with_context(|| format!("listed {name:?}, expected a name in {:?}", self.indexes))?;
        let offset = (index - self.indexes.start) as usize;
        let (word, bit) = (&mut self.seen_bits[offset / 64], 1 << (offset % 64));
        ensure!(*word & bit == 0, "listed {name:?} twice");
        *word |= bit;
        self.entry_count += 1;
        Ok(())
    }

    fn check_count(&self) -> Result<()> {
        let (entry_count, indexes) = (self.entry_count, &self.indexes);
        ensure!(
            entry_count == indexes.len(),
            "listed {entry_count} entries, expected all of {indexes:?}"
        );
        Ok(())
    }
}

pub async fn verify_listing(client: &Client, inode: InodeId, indexes: Range<u32>) -> Result<()> {
    let mut checker = ListingChecker::new(indexes);
    let directory = client.open_directory(inode);
    let mut cookie = 0;
    loop {
        let (_, entries) = directory.list_entries(cookie, BATCH_ENTRY_COUNT).await?;
        let Some(last) = entries.last() else {
            return checker.check_count();
        };
        cookie = last.cookie;
        (entries.iter()).try_for_each(|entry| checker.add_name(&entry.name))?;
    }
}

fn verify_mounted_listing(path: &Path, indexes: Range<u32>) -> Result<()> {
    let mut checker = ListingChecker::new(indexes);
    for entry in fs::read_dir(path).with_context(|| format!("cannot list {}", path.display()))? {
        checker.add_name(entry?.file_name().as_encoded_bytes())?;
    }
    checker.check_count()
}

pub async fn list_tree(
    arguments: &ListArguments,
    tree: Tree,
    cluster: ClusterClient,
    report: &mut Report,
) -> Result<()> {
    let client = Client::new(cluster, ClientConfig::default());
    let directories = tree.find_directories(&client).await?;
    let start_time = Instant::now();
    let (file_count, step) = (tree.file_count.get(), tree.files_per_directory.get());
    for (index, inode) in (0..).zip(directories) {
        let indexes = index * step..file_count.min((index * step).saturating_add(step));
        if let Some(mount_path) = &arguments.mount_path {
            let path = mount_path.join(tree.get_directory_path(index));
            tokio::task::spawn_blocking(move || verify_mounted_listing(&path, indexes)).await??;
        } else {
            verify_listing(&client, inode, indexes).await?;
        }
    }
    let seconds = start_time.elapsed().as_secs_f64();
    let rate = f64::from(file_count) / seconds;
    report.add_row("listing", format!("{seconds:.1} s, {rate:.0} entries/s"));
    report.add_field("duration_seconds", seconds);
    Ok(client.close().await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checker_rejects_missing_repeated_and_unknown_names() {
        let check_names = |names: &[&str]| {
            let mut checker = ListingChecker::new(63..66);
            (names.iter()).try_for_each(|name| checker.add_name(name.as_bytes()))?;
            checker.check_count()
        };
        check_names(&["065", "063", "064"]).unwrap();
        for (names, expected) in [
            (&["63", "64"][..], "listed 2 entries"),
            (&["63", "64", "64"], "twice"),
            (&["63", "64", "66"], "expected a name in 63..66"),
            (&["63", "64", "65.tmp"], "expected a name in 63..66"),
        ] {
            let message = check_names(names).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
