//! `quota set`, `quota remove` and `quota list`.

use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use shinglefs_maintenance::{change_quota, fetch_quota_report};
use shinglefs_protocol::quota::{
    Amount, ChangeQuota, QuotaChange, QuotaKey, QuotaReport, QuotaSubject,
};
use shinglefs_routing::ClusterClient;

use super::format_table;
use super::paths::{decode_path, find_directory_path, format_path, resolve_directory};
use crate::admin::AdminArguments;
use crate::config::Size;
use crate::process::print_line;

const PATH_CONCURRENCY: usize = 32;

#[derive(clap::Subcommand)]
pub enum QuotaCommand {
    /// Limit a directory tree or a user; without a limit, only count a tree's usage
    Set {
        #[command(flatten)]
        admin: AdminArguments,
        #[command(flatten)]
        subject: SubjectArguments,
        /// A size such as 20TB, or `none`
        #[arg(long, value_name = "SIZE", value_parser = parse_byte_limit)]
        bytes: Option<u64>,
        /// Files, directories and other inodes together, or `none`
        #[arg(long, value_name = "COUNT", value_parser = parse_inode_limit)]
        inodes: Option<u64>,
    },
    /// Remove a quota
    Remove {
        #[command(flatten)]
        admin: AdminArguments,
        #[command(flatten)]
        subject: SubjectArguments,
    },
    /// Show the usage and limits of all quota trees and all users
    List {
        #[command(flatten)]
        admin: AdminArguments,
        /// Print exact values as JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct SubjectArguments {
    /// A directory in a mount of the cluster
    #[arg(long, value_name = "DIR")]
    path: Option<PathBuf>,
    /// A numeric user id
    #[arg(long, value_name = "UID")]
    user: Option<u32>,
}

fn parse_byte_limit(text: &str) -> Result<u64> {
    Ok(if text == "none" {
        u64::MAX
    } else {
        text.parse::<Size>()?.0
    })
}

fn parse_inode_limit(text: &str) -> Result<u64> {
    Ok(if text == "none" {
        u64::MAX
    } else {
        text.parse::<std::num::NonZeroU64>()?.get()
    })
}

#[derive(Serialize)]
struct QuotaRow {
    user: Option<u32>,
    path: Option<String>,
    used_bytes: u64,
    limit_bytes: Option<u64>,
    used_inode_count: u64,
    limit_inode_count: Option<u64>,
}

async fn describe_quota(
    cluster: &ClusterClient,
    report: &QuotaReport,
    key: QuotaKey,
) -> Result<QuotaRow> {
    let usage = report.usage.get(&key).copied().unwrap_or_default();
    let limit = report
        .quotas
        .get(&key)
        .map_or(Amount::UNLIMITED, |quota| quota.limit);
    let (user, path) = match key {
        QuotaKey::User(uid) => (Some(uid), None),
        QuotaKey::Tree(_) => {
            let path = find_directory_path(cluster, report.quotas[&key].directory).await?;
            (
                None,
                Some(decode_path(path.as_deref().unwrap_or(b"(removed)"))),
            )
        }
    };
    Ok(QuotaRow {
        user,
        path,
        used_bytes: usage.bytes,
        limit_bytes: Some(limit.bytes).filter(|limit| *limit < u64::MAX),
        used_inode_count: usage.inode_count,
        limit_inode_count: Some(limit.inode_count).filter(|limit| *limit < u64::MAX),
    })
}

/// Without a `subject`, lists all trees and users.
async fn list_rows(
    cluster: &ClusterClient,
    report: &QuotaReport,
    subject: Option<QuotaSubject>,
) -> Result<Vec<QuotaRow>> {
    let mut keys = std::collections::BTreeSet::from_iter(
        report.usage.keys().chain(report.quotas.keys()).copied(),
    );
    keys.retain(|key| {
        let quota = report
            .quotas
            .get(key)
            .filter(|quota| quota.is_in_effect(*key));
        match subject {
            None => {
                quota.is_some()
                    || matches!(key, QuotaKey::User(_)) && report.usage.contains_key(key)
            }
            Some(QuotaSubject::User(uid)) => *key == QuotaKey::User(uid),
            Some(QuotaSubject::Directory(directory)) => {
                quota.is_some_and(|quota| quota.directory == directory)
            }
        }
    });
    let rows = stream::iter(keys).map(|key| describe_quota(cluster, report, key));
    let mut rows: Vec<_> = rows.buffered(PATH_CONCURRENCY).try_collect().await?;
    rows.sort_by_key(|row| (row.user, row.path.clone()));
    Ok(rows)
}

fn format_rows(rows: Vec<QuotaRow>) -> String {
    let cells = rows.into_iter().map(|row| {
        [
            (row.path
                .map(|path| format_path(path.as_bytes()))
                .or(row.user.map(|uid| format!("user {uid}"))))
            .unwrap_or_default(),
            ByteSize(row.used_bytes).to_string(),
            row.limit_bytes
                .map_or("none".to_owned(), |bytes| ByteSize(bytes).to_string()),
            row.used_inode_count.to_string(),
            row.limit_inode_count
                .map_or("none".to_owned(), |count| count.to_string()),
        ]
    });
    format_table(
        ["SUBJECT", "BYTES", "BYTE_LIMIT", "INODES", "INODE_LIMIT"],
        cells,
    )
}

pub async fn run_quota(command: QuotaCommand) -> Result<()> {
    let (admin, subject, change) = match command {
        QuotaCommand::Set {
            admin,
            subject,
            bytes,
            inodes: inode_count,
        } => (admin, subject, QuotaChange::Set { bytes, inode_count }),
        QuotaCommand::Remove { admin, subject } => (admin, subject, QuotaChange::Remove),
        QuotaCommand::List { admin, json } => {
            let cluster = admin.connect().await?;
            let rows = list_rows(&cluster, &fetch_quota_report(&cluster).await?, None).await?;
            return print_line(match json {
                true => serde_json::to_string_pretty(&rows)?,
                false => format_rows(rows),
            });
        }
    };
    let cluster = admin.connect().await?;
    let subject = match subject.path {
        Some(path) => QuotaSubject::Directory(resolve_directory(&cluster, &path).await?),
        None => QuotaSubject::User(subject.user.expect("the group is required")),
    };
    let mut quotas = fetch_quota_report(&cluster).await?.quotas.into_iter();
    let had_quota = quotas.any(|(key, quota)| {
        quota.is_in_effect(key)
            && match subject {
                QuotaSubject::User(uid) => key == QuotaKey::User(uid),
                QuotaSubject::Directory(directory) => quota.directory == directory,
            }
    });
    let report = change_quota(&cluster, ChangeQuota { subject, change }).await?;
    print_line(match change {
        QuotaChange::Set { .. } => format_rows(list_rows(&cluster, &report, Some(subject)).await?),
        QuotaChange::Remove if had_quota => "Removed the quota".to_owned(),
        QuotaChange::Remove => "There is no such quota, so nothing was changed".to_owned(),
    })
}
