//! Checks directory entries against inodes: reachability, kinds, link counts and parents.

mod lost_changes;
pub mod repair;

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use shinglefs_protocol::file::{Attributes, DirectoryEntry, FileKind};
use shinglefs_protocol::maintenance::ListInodes;
use shinglefs_protocol::{InodeId, Result};
use shinglefs_routing::ClusterClient;

use super::{QUERY_CONCURRENCY, Suspect};
use crate::query::{Directory, collect_pages, read_directory};

#[derive(Default)]
pub struct Namespace {
    pub inodes: BTreeMap<InodeId, Attributes>,
    directories: BTreeMap<InodeId, Directory>,
}

impl Namespace {
    pub async fn load(cluster: &ClusterClient) -> Result<Self> {
        let mut inodes = BTreeMap::new();
        for shard in cluster.get_map().list_shards() {
            let create_request = |last: Option<&Attributes>| ListInodes {
                shard,
                after: last.map(|last| last.inode),
            };
            let listed = collect_pages(cluster, usize::MAX, create_request).await?;
            inodes.extend(
                listed
                    .into_iter()
                    .map(|attributes| (attributes.inode, attributes)),
            );
        }
        let directories = inodes
            .values()
            .filter(|attributes| attributes.kind == FileKind::Directory);
        let directories: Vec<_> = directories.map(|attributes| attributes.inode).collect();
        let directories: Vec<_> = stream::iter(directories)
            .map(|directory| read_directory(cluster, directory))
            .buffer_unordered(QUERY_CONCURRENCY)
            .try_collect()
            .await?;
        Ok(Self {
            inodes,
            directories: directories.into_iter().flatten().collect(),
        })
    }

    /// Visits each entry that the root reaches, with its path and parent. A directory is entered once.
    pub fn walk_entries(&self, mut visit: impl FnMut(&str, InodeId, &DirectoryEntry)) {
        let mut entered = BTreeSet::from([InodeId::ROOT]);
        let mut stack = vec![(InodeId::ROOT, String::new())];
        while let Some((inode, path)) = stack.pop() {
            for entry in self
                .directories
                .get(&inode)
                .iter()
                .flat_map(|directory| &directory.entries)
            {
                let path = format!("{path}/{}", String::from_utf8_lossy(&entry.name));
                visit(&path, inode, entry);
                if entry.target.kind == FileKind::Directory && entered.insert(entry.target.inode) {
                    stack.push((entry.target.inode, path));
                }
            }
        }
    }

    /// Returns each value under every path of its inode, or under the id of an inode that has none.
    pub fn index_by_path<T: Clone>(&self, values: &BTreeMap<InodeId, T>) -> BTreeMap<String, T> {
        let (mut paths, mut unnamed) = (BTreeMap::new(), values.clone());
        self.walk_entries(|path, _, entry| {
            if let Some(value) = values.get(&entry.target.inode) {
                unnamed.remove(&entry.target.inode);
                paths.insert(path.to_owned(), value.clone());
            }
        });
        paths.extend((unnamed.into_iter()).map(|(inode, value)| (inode.to_string(), value)));
        paths
    }

    /// A pass misses a directory that moves between the listings of its two parents, and its descendants
    /// then seem detached. So their suspects get the change time of the highest ancestor, or the latest
    /// one in a cycle.
    fn find_unreachable_directories(&self) -> BTreeSet<Suspect> {
        let mut parents = BTreeMap::new();
        for (&parent, directory) in &self.directories {
            let children = directory.entries.iter().map(|entry| entry.target.inode);
            parents.extend(
                children
                    .filter(|child| self.directories.contains_key(child))
                    .map(|child| (child, parent)),
            );
        }
        parents.remove(&InodeId::ROOT);
        self.walk_entries(|_, _, entry| {
            if entry.target.kind == FileKind::Directory {
                parents.remove(&entry.target.inode);
            }
        });
        let get_change_time = |inode: &InodeId| self.inodes.get(inode).map(|row| row.change_time);
        let create_suspect = |&inode: &InodeId| {
            let (mut ancestor, mut visited) = (inode, BTreeSet::new());
            let change_time = loop {
                match parents.get(&ancestor) {
                    None => break get_change_time(&ancestor),
                    Some(&parent) if visited.insert(ancestor) => ancestor = parent,
                    Some(_) => break visited.iter().filter_map(get_change_time).max(),
                }
            };
            Suspect {
                message: format!("{inode} is not reachable from the root"),
                change_time,
            }
        };
        parents.keys().map(create_suspect).collect()
    }

    pub fn find_suspects(&self) -> BTreeSet<Suspect> {
        let mut suspects = self.find_unreachable_directories();
        let mut add_suspect = |inode: InodeId, problem: String| {
            let change_time = self
                .inodes
                .get(&inode)
                .map(|attributes| attributes.change_time);
            suspects.insert(Suspect {
                message: format!("{inode} {problem}"),
                change_time,
            });
        };
        if !self.directories.contains_key(&InodeId::ROOT) {
            add_suspect(
                InodeId::ROOT,
                "is the root directory, and does not exist".to_owned(),
            );
        }
        let mut entry_counts = BTreeMap::from([(InodeId::ROOT, 1)]);
        for (&parent, directory) in &self.directories {
            for DirectoryEntry { name, target, .. } in &directory.entries {
                *entry_counts.entry(target.inode).or_default() += 1;
                let kind = self
                    .inodes
                    .get(&target.inode)
                    .map(|attributes| attributes.kind);
                if kind != Some(target.kind) {
                    let problem = format!(
                        "has kind {kind:?}, but entry {name:?} of {parent} expects {:?}",
                        target.kind
                    );
                    add_suspect(target.inode, problem);
                }
                if let Some(child) = self
                    .directories
                    .get(&target.inode)
                    .filter(|child| child.parent != parent)
                {
                    add_suspect(
                        target.inode,
                        format!("has parent {}, but its entry is in {parent}", child.parent),
                    );
                }
            }
        }
        for (&inode, attributes) in &self.inodes {
            let entry_count = entry_counts.get(&inode).copied().unwrap_or(0);
            let mut expected_count = entry_count;
            if let Some(directory) = self.directories.get(&inode).filter(|_| entry_count > 0) {
                if entry_count > 1 {
                    add_suspect(
                        inode,
                        format!("is a directory with {entry_count} entries that name it"),
                    );
                }
                let entries = directory.entries.iter();
                expected_count = 2 + entries
                    .filter(|entry| entry.target.kind == FileKind::Directory)
                    .count();
            }
            if attributes.link_count as usize != expected_count {
                add_suspect(
                    inode,
                    format!(
                        "has link_count {}, expected {expected_count}",
                        attributes.link_count
                    ),
                );
            }
        }
        suspects
    }
}

#[cfg(test)]
pub mod tests {
    use shinglefs_protocol::file::{EntryTarget, Timestamp};

    use super::*;

    impl Namespace {
        fn add_inode(&mut self, inode: u64, kind: FileKind, link_count: u32, parent: u64) {
            let (inode, time) = (InodeId(inode), Timestamp::default());
            let attributes = Attributes {
                inode,
                kind,
                mode: 0,
                uid: 0,
                gid: 0,
                link_count,
                device_number: 0,
                size_bytes: 0,
                allocated_bytes: 0,
                access_time: time,
                modification_time: time,
                change_time: time,
                data_version: 0,
                acl_digest: None,
            };
            self.inodes.insert(inode, attributes);
            if kind == FileKind::Directory {
                self.directories.insert(
                    inode,
                    Directory {
                        parent: InodeId(parent),
                        entries: Vec::new(),
                    },
                );
            }
        }

        fn add_entry(&mut self, parent: u64, name: &'static str, inode: u64) {
            let target = EntryTarget {
                inode: InodeId(inode),
                kind: self.inodes[&InodeId(inode)].kind,
            };
            let entry = DirectoryEntry {
                cookie: 3,
                name: name.into(),
                target,
            };
            self.directories
                .get_mut(&InodeId(parent))
                .unwrap()
                .entries
                .push(entry);
        }

        fn list_messages(&self) -> Vec<String> {
            self.find_suspects()
                .into_iter()
                .map(|suspect| suspect.message)
                .collect()
        }
    }

    /// Inode 3 has two names, and inode 4 is unlinked but open.
    pub fn create_namespace() -> Namespace {
        let mut namespace = Namespace::default();
        namespace.add_inode(1, FileKind::Directory, 3, 1);
        namespace.add_inode(2, FileKind::Directory, 2, 1);
        namespace.add_inode(3, FileKind::Regular, 2, 0);
        namespace.add_inode(4, FileKind::Regular, 0, 0);
        namespace.add_entry(1, "data", 2);
        namespace.add_entry(1, "link", 3);
        namespace.add_entry(2, "file", 3);
        namespace
    }

    #[test]
    fn check_accepts_hard_links_and_unlinked_files() {
        let namespace = create_namespace();
        assert_eq!(namespace.list_messages(), [""; 0]);
        let paths = namespace.index_by_path(&[(InodeId(3), ()), (InodeId(4), ())].into());
        assert_eq!(
            Vec::from_iter(paths.into_keys()),
            ["/data/file", "/link", "inode 0x4"]
        );
    }

    #[test]
    fn check_reports_wrong_link_count_and_dangling_entry() {
        let mut namespace = create_namespace();
        namespace.add_entry(2, "extra", 4);
        assert_eq!(
            namespace.list_messages(),
            ["inode 0x4 has link_count 0, expected 1"]
        );
        namespace.inodes.remove(&InodeId(4));
        assert!(namespace.list_messages()[0].starts_with("inode 0x4 has kind None"));
    }

    #[test]
    fn check_reports_wrong_parent_and_detached_cycle() {
        let mut namespace = create_namespace();
        namespace.add_inode(5, FileKind::Directory, 3, 1);
        namespace.add_entry(5, "cycle", 5);
        let expected = [
            "inode 0x5 has parent inode 0x1, but its entry is in inode 0x5",
            "inode 0x5 is not reachable from the root",
        ];
        assert_eq!(namespace.list_messages(), expected);
    }

    #[test]
    fn suspects_below_a_missed_directory_recur_only_if_it_has_not_moved() {
        let mut namespace = create_namespace();
        namespace.add_inode(5, FileKind::Directory, 3, 1);
        namespace.add_inode(6, FileKind::Directory, 2, 5);
        namespace.add_entry(5, "child", 6);
        let suspects = namespace.find_suspects();
        assert_eq!(suspects.len(), 2);
        namespace
            .inodes
            .get_mut(&InodeId(5))
            .unwrap()
            .change_time
            .seconds += 1;
        assert!(namespace.find_suspects().is_disjoint(&suspects));
    }
}
