//! Makes the shards agree on the namespace after some of them were restored to an earlier state.
//!
//! It deletes no inode. As in the check, a disagreement counts only if two listings show it with
//! the same change time, so that a concurrent change is left alone. If it persists while
//! its inode keeps changing, the repair fails.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::BoxFuture;
use shinglefs_protocol::file::{
    Attributes, CreateInode, DirectoryEntry, EntryTarget, FileKind, SetAttributes, Timestamp,
};
use shinglefs_protocol::maintenance::{NamespaceRepair, RepairNamespace};
use shinglefs_protocol::quota::QUOTA_EXEMPT_UID;
use shinglefs_protocol::version::PROTOCOL_VERSION_10;
use shinglefs_protocol::{Error, FileError, InodeId, Result, ShardId};
use shinglefs_routing::ClusterClient;
use shinglefs_session::Sessions;

use super::Namespace;
use super::lost_changes::LostChanges;
use crate::fsck::tree_repair::repair_trees;
use crate::query::{query_shard, read_directory};

/// An inode needs at most four repairs in succession, each after two listings.
const MAX_LISTING_COUNT: usize = 16;
const MAX_BATCH_LENGTH: usize = 128;

#[derive(Clone, Debug, PartialEq)]
enum Remedy {
    /// Each is a parent, a name and its target.
    RemoveEntries(Vec<(InodeId, Bytes, EntryTarget)>),
    /// Names the inode in a directory for inodes without a path.
    AddEntry(FileKind),
    /// Gives each generation of a file's names but the latest its own copy.
    SeparateLinks,
    SetLinks {
        link_count: u32,
        parent: InodeId,
    },
}

/// The next step for each inode that needs one, with the inode's change time.
type Remedies = BTreeMap<InodeId, (Timestamp, Remedy)>;
/// The parents and entries that name each inode.
type Links<'a> = BTreeMap<InodeId, Vec<(InodeId, &'a DirectoryEntry)>>;
/// A parent, one of its entries, and the path of that.
type NamedLink<'a> = (InodeId, &'a DirectoryEntry, String);

/// Whether `directory` has the lowest id in a cycle of directories.
fn is_first_in_cycle(links: &Links, directory: InodeId) -> bool {
    let (mut ancestor, mut visited) = (directory, BTreeSet::new());
    while let Some([(parent, _)]) = links.get(&ancestor).map(Vec::as_slice)
        && visited.insert(*parent)
    {
        ancestor = *parent;
    }
    visited.first() == Some(&directory)
}

fn create_removal(links: &[(InodeId, &DirectoryEntry)]) -> Remedy {
    Remedy::RemoveEntries(Vec::from_iter(
        links
            .iter()
            .map(|&(parent, entry)| (parent, entry.name.clone(), entry.target)),
    ))
}

impl Namespace {
    fn plan_remedies(&self, repairer: &Repairer) -> Remedies {
        let mut links = Links::new();
        for (&parent, directory) in &self.directories {
            for entry in &directory.entries {
                links
                    .entry(entry.target.inode)
                    .or_default()
                    .push((parent, entry));
            }
        }
        let dangling = (links.iter())
            .filter(|(inode, _)| !self.inodes.contains_key(inode))
            .map(|(&inode, links)| (inode, (Timestamp::default(), create_removal(links))));
        let existing = self.inodes.iter().filter_map(|(&inode, attributes)| {
            let remedy = match links.get(&inode) {
                Some(links) if repairer.needs_separation(attributes, links) => {
                    Remedy::SeparateLinks
                }
                _ => self.find_remedy(&links, inode)?,
            };
            Some((inode, (attributes.change_time, remedy)))
        });
        dangling.chain(existing).collect()
    }

    /// An unseal removes only its own directory's seal from a file with several links, so none would
    /// remove that of a lost name.
    fn plan_seal_repairs(&self) -> BTreeMap<ShardId, Vec<NamespaceRepair>> {
        let is_affected = |file: &&Attributes| {
            file.is_sealed() && file.kind != FileKind::Directory && file.link_count > 1
        };
        let mut parents = BTreeMap::<_, BTreeSet<_>>::new();
        for (&parent, directory) in &self.directories {
            let inodes =
                (directory.entries.iter()).flat_map(|entry| self.inodes.get(&entry.target.inode));
            for file in inodes.filter(is_affected) {
                parents.entry(file.inode).or_default().insert(parent);
            }
        }
        let mut repairs = BTreeMap::<_, Vec<_>>::new();
        for (inode, directories) in parents {
            (repairs.entry(inode.shard()).or_default()).push(NamespaceRepair::KeepSeals {
                inode,
                expected_change_time: self.inodes[&inode].change_time,
                directories: Vec::from_iter(directories),
            });
        }
        repairs
    }

    fn find_remedy(&self, all_links: &Links, inode: InodeId) -> Option<Remedy> {
        let attributes = &self.inodes[&inode];
        let Some(links) = all_links.get(&inode) else {
            let is_linked = attributes.link_count > 0 && inode != InodeId::ROOT;
            return is_linked.then_some(Remedy::AddEntry(attributes.kind));
        };
        let (parent, _) = links[0];
        let (link_count, is_parent_correct) = match self.directories.get(&inode) {
            None => (links.len() as u32, true),
            Some(directory) if links.len() > 1 => {
                let mut links = links.clone();
                links.sort_by_key(|(parent, _)| *parent != directory.parent);
                return Some(create_removal(&links[1..]));
            }
            Some(_) if is_first_in_cycle(all_links, inode) => return Some(create_removal(links)),
            Some(directory) => {
                let children = (directory.entries.iter())
                    .filter(|entry| entry.target.kind == FileKind::Directory);
                (2 + children.count() as u32, directory.parent == parent)
            }
        };
        (link_count != attributes.link_count || !is_parent_correct)
            .then_some(Remedy::SetLinks { link_count, parent })
    }
}

/// Copies the file with a parent and a name to another name there. Returns that name and the new inode.
pub type CopyFile<'a> =
    dyn Fn(InodeId, Bytes) -> BoxFuture<'a, Result<(Bytes, InodeId)>> + Sync + 'a;

/// Gets the description of each name that is removed, added or replaced. The call precedes the change,
/// so that an interruption hides none.
pub type ReportChange<'a> = dyn Fn(String) -> Result<()> + Sync + 'a;

struct Repairer<'a> {
    cluster: &'a ClusterClient,
    /// The directory for inodes without a path, and its name.
    adoptive_parent: Option<(InodeId, String)>,
    report_change: &'a ReportChange<'a>,
    copy_file: &'a CopyFile<'a>,
    lost_changes: LostChanges,
    /// The files whose copy has failed.
    inseparable_files: BTreeSet<InodeId>,
}

impl Repairer<'_> {
    async fn get_or_create_adoptive_parent(&mut self) -> Result<(InodeId, String)> {
        if let Some(parent) = &self.adoptive_parent {
            return Ok(parent.clone());
        }
        let time = Timestamp::from(self.cluster.environment().get_wall_time());
        let create_request = |name: &str| CreateInode {
            parent: InodeId::ROOT,
            name: name.to_owned().into(),
            kind: FileKind::Directory,
            // The lost parents may have denied access to these inodes.
            mode: 0o700,
            uid: QUOTA_EXEMPT_UID,
            gid: 0,
            device_number: 0,
            symlink_target: Bytes::new(),
            handle_sequence: None,
            inode_shard: None,
            umask: None,
        };
        let sessions = Sessions::for_worker(self.cluster.clone());
        let mut seconds = time.seconds;
        let (name, result) = loop {
            let name = format!("lost+found-{seconds}");
            match sessions.mutate(create_request(&name)).await {
                // An interrupted repair has created it in the same second.
                Err(Error::File(FileError::AlreadyExists)) => seconds += 1,
                result => break (name, result),
            }
        };
        let change_owner = async {
            let inode = match result {
                Err(Error::File(FileError::Sealed | FileError::NoSpace))
                    if self.cluster.get_map().active_protocol_version >= PROTOCOL_VERSION_10 =>
                {
                    return self.force_directory_creation(&name).await;
                }
                result => result?.attributes.inode,
            };
            let changes = SetAttributes {
                inode,
                uid: Some(0),
                ..SetAttributes::default()
            };
            sessions.mutate(changes).await.map(|_| inode)
        };
        let result = change_owner.await;
        sessions.close().await;
        Ok(self.adoptive_parent.insert((result?, name)).clone())
    }

    /// Creates the directory `name`, which the root does not have, despite a seal or the memory cap.
    async fn force_directory_creation(&self, name: &str) -> Result<InodeId> {
        let repair = NamespaceRepair::CreateDirectory {
            parent: InodeId::ROOT,
            name: name.to_owned().into(),
            hash_seed: self.cluster.environment().generate_u64(),
        };
        self.send_repairs(ShardId::ROOT, &[repair]).await?;
        let root = read_directory(self.cluster, InodeId::ROOT).await?;
        let mut entries = root.into_iter().flat_map(|(_, root)| root.entries);
        let entry = entries.find(|entry| entry.name == name);
        Ok(entry.ok_or(FileError::NotFound)?.target.inode)
    }

    /// A lost rename and a lost link leave the same state, and a write to an old name must not change
    /// the renamed file.
    fn needs_separation(&self, file: &Attributes, links: &[(InodeId, &DirectoryEntry)]) -> bool {
        let get_generation = |link: &(InodeId, _)| self.lost_changes.get_generation(link.0);
        file.kind == FileKind::Regular
            && (links.len() > file.link_count as usize
                || self.lost_changes.may_affect_file(file.inode))
            && (links.iter()).any(|link| get_generation(link) != get_generation(&links[0]))
            && !self.inseparable_files.contains(&file.inode)
    }

    async fn separate_links(&mut self, links: Vec<NamedLink<'_>>) -> Result<()> {
        let mut generations = BTreeMap::<_, Vec<_>>::new();
        for link in links {
            let generation = self.lost_changes.get_generation(link.0);
            generations.entry(generation).or_default().push(link);
        }
        let (_, kept_links) = generations.pop_last().expect("the file has names");
        for links in generations.into_values() {
            self.replace_by_copy(&links, &kept_links[0].2).await?;
        }
        Ok(())
    }

    /// Makes `links`, which are on one shard, the hard links of one copy of their file.
    async fn replace_by_copy(&mut self, links: &[NamedLink<'_>], kept_path: &str) -> Result<()> {
        let (parent, DirectoryEntry { name, target, .. }, _) = links[0];
        let (temporary_name, inode) = match (self.copy_file)(parent, name.clone()).await {
            Ok(copy) => copy,
            Err(error) => {
                self.inseparable_files.insert(target.inode);
                for (_, _, path) in links {
                    (self.report_change)(format!(
                        "{path} and {kept_path} are now hard links, because a copy failed: {error}; after a rename, remove the old name before writing to it"
                    ))?;
                }
                return Ok(());
            }
        };
        let copy = Some(EntryTarget { inode, ..*target });
        // The copy has a link count of 1, so the first batch must remove its temporary name.
        let mut repairs = vec![NamespaceRepair::SetEntry {
            parent,
            name: temporary_name,
            expected: copy,
            target: None,
        }];
        repairs.extend(
            links
                .iter()
                .map(|(parent, entry, _)| NamespaceRepair::SetEntry {
                    parent: *parent,
                    name: entry.name.clone(),
                    expected: Some(entry.target),
                    target: copy,
                }),
        );
        for (_, _, path) in links {
            (self.report_change)(format!(
                "{path} is now a copy of {kept_path}, whose rename or link is lost"
            ))?;
        }
        self.send_repairs(parent.shard(), &repairs).await
    }

    async fn send_repairs(&self, shard: ShardId, repairs: &[NamespaceRepair]) -> Result<()> {
        for batch in repairs.chunks(MAX_BATCH_LENGTH) {
            let repairs = batch.to_vec();
            query_shard(self.cluster, RepairNamespace { shard, repairs }).await?;
        }
        Ok(())
    }

    async fn apply_remedies(&mut self, namespace: &Namespace, remedies: Remedies) -> Result<()> {
        let mut paths = BTreeMap::from([(InodeId::ROOT, String::new())]);
        namespace.walk_entries(|path, _, entry| {
            if entry.target.kind == FileKind::Directory {
                paths.insert(entry.target.inode, path.to_owned());
            }
        });
        let format_path = |parent: InodeId, name: &[u8]| {
            let path = paths
                .get(&parent)
                .cloned()
                .unwrap_or_else(|| parent.to_string());
            format!("{path}/{}", String::from_utf8_lossy(name))
        };
        let mut file_links = BTreeMap::<InodeId, Vec<_>>::new();
        for (&parent, directory) in &namespace.directories {
            for entry in &directory.entries {
                if let Some((_, Remedy::SeparateLinks)) = remedies.get(&entry.target.inode) {
                    let links = file_links.entry(entry.target.inode).or_default();
                    links.push((parent, entry, format_path(parent, &entry.name)));
                }
            }
        }
        let mut repairs = BTreeMap::<ShardId, Vec<_>>::new();
        let mut add_repair =
            |inode: InodeId, repair| repairs.entry(inode.shard()).or_default().push(repair);
        for (inode, (expected_change_time, remedy)) in remedies {
            match remedy {
                Remedy::RemoveEntries(entries) => {
                    let reason = match namespace.inodes.contains_key(&inode) {
                        true => "keeps another name",
                        false => "is lost",
                    };
                    for (parent, name, target) in entries {
                        let path = format_path(parent, &name);
                        (self.report_change)(format!(
                            "removed the name {path}, whose {inode} {reason}"
                        ))?;
                        add_repair(
                            parent,
                            NamespaceRepair::SetEntry {
                                parent,
                                name,
                                expected: Some(target),
                                target: None,
                            },
                        );
                    }
                }
                Remedy::AddEntry(kind) => {
                    let (parent, parent_name) = self.get_or_create_adoptive_parent().await?;
                    let (name, target) = (
                        inode.to_number().to_string(),
                        Some(EntryTarget { inode, kind }),
                    );
                    (self.report_change)(format!(
                        "gave the name /{parent_name}/{name} to {inode}, which had none"
                    ))?;
                    add_repair(
                        parent,
                        NamespaceRepair::SetEntry {
                            parent,
                            name: name.into(),
                            expected: None,
                            target,
                        },
                    );
                }
                Remedy::SeparateLinks => {
                    let links = file_links.remove(&inode).expect("the file has names");
                    self.separate_links(links).await?;
                }
                Remedy::SetLinks { link_count, parent } => {
                    add_repair(
                        inode,
                        NamespaceRepair::SetLinks {
                            inode,
                            expected_change_time,
                            link_count,
                            parent,
                        },
                    );
                }
            }
        }
        for (shard, repairs) in repairs {
            self.send_repairs(shard, &repairs).await?;
        }
        Ok(())
    }
}

/// Needs admin credentials.
pub async fn repair_namespace<'a>(
    cluster: &'a ClusterClient,
    report_change: &'a ReportChange<'a>,
    copy_file: &'a CopyFile<'a>,
) -> Result<()> {
    let mut repairer = Repairer {
        cluster,
        adoptive_parent: None,
        report_change,
        copy_file,
        lost_changes: LostChanges::load(cluster).await?,
        inseparable_files: BTreeSet::new(),
    };
    let mut earlier_remedies = Remedies::new();
    for _ in 0..MAX_LISTING_COUNT {
        let namespace = Namespace::load(cluster).await?;
        let mut remedies = namespace.plan_remedies(&repairer);
        if earlier_remedies.is_empty() && !remedies.is_empty() {
            earlier_remedies = remedies;
            continue;
        }
        remedies.retain(|inode, (_, remedy)| {
            earlier_remedies
                .get(inode)
                .is_some_and(|(_, earlier_remedy)| earlier_remedy == remedy)
        });
        if remedies.is_empty() {
            if cluster.get_map().active_protocol_version >= PROTOCOL_VERSION_10 {
                for (shard, repairs) in namespace.plan_seal_repairs() {
                    repairer.send_repairs(shard, &repairs).await?;
                }
            }
            drop(namespace);
            for shard in repairer.lost_changes.list_restored_shards() {
                repairer
                    .send_repairs(shard, &[NamespaceRepair::FinishRecovery])
                    .await?;
            }
            return repair_trees(cluster).await;
        }
        remedies.retain(|inode, remedy| earlier_remedies[inode] == *remedy);
        earlier_remedies.clear();
        repairer.apply_remedies(&namespace, remedies).await?;
    }
    Err(Error::Unavailable {
        reason: format!("the shards still disagree after {MAX_LISTING_COUNT} listings"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cycle_is_cut_at_exactly_one_directory() {
        let target = EntryTarget {
            inode: InodeId(0),
            kind: FileKind::Directory,
        };
        let entry = DirectoryEntry {
            cookie: 0,
            name: Bytes::new(),
            target,
        };
        let parents = [(2, 1), (3, 5), (4, 5), (5, 4), (6, 4)];
        let links = Links::from(
            parents.map(|(child, parent)| (InodeId(child), vec![(InodeId(parent), &entry)])),
        );
        let cut_directories = links
            .keys()
            .filter(|inode| is_first_in_cycle(&links, **inode));
        assert_eq!(Vec::from_iter(cut_directories), [&InodeId(4)]);
    }
}
