//! Renames, links and directory removals across shards (P2, I11).

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rand::Rng;
use shinglefs_client::{Access, WritePosition};
use shinglefs_protocol::file::{CreateLink, FileKind, RenameEntry, RenameMode};
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use tokio::time::sleep;

use super::Application;
use crate::files::{
    Path, create_path, describe_inode, find_inode, generate_content, read_file, read_to_end,
    remove_path, verify_credit,
};

struct EntryState {
    /// The last confirmed path, then the targets of the renames that are in doubt. Names are never
    /// reused, so a late rename can only move the entry to a later element.
    possible_paths: Vec<Path>,
    previous_path: Option<Path>,
    /// Dangles unless a task is renaming the entry.
    owner: Weak<()>,
}

/// A file or directory that clients move, one at a time, also into other moving directories.
pub struct MovingEntry {
    inode: InodeId,
    is_directory: bool,
    state: Mutex<EntryState>,
}

impl MovingEntry {
    pub fn new(inode: InodeId, is_directory: bool, path: Path) -> Self {
        let state = EntryState {
            possible_paths: vec![path],
            previous_path: None,
            owner: Weak::new(),
        };
        Self {
            inode,
            is_directory,
            state: Mutex::new(state),
        }
    }

    /// Checks that a listing of the whole tree has the entry once, so it is in no loop.
    pub fn verify_listing(&self, entries: &[(Path, InodeId, FileKind)]) {
        let paths: Vec<_> = entries
            .iter()
            .filter(|entry| entry.1 == self.inode)
            .map(|entry| &entry.0)
            .collect();
        let expected = &self.state.lock().possible_paths;
        assert!(
            matches!(paths[..], [path] if expected.contains(path)),
            "P2: {} is at {paths:?}, expected one of {expected:?}",
            self.inode
        );
    }
}

impl Application {
    pub(super) async fn run_rename(&mut self) -> Result<()> {
        let model = self.model.clone();
        let entry = self.choose_item(&model.moving_entries);
        let mut target = self.generate_path("moved");
        let other = self.choose_item(&model.moving_entries);
        if other.is_directory {
            target.0 = other.inode;
        }
        let owner = Arc::new(());
        let (sources, previous_path) = {
            let mut state = entry.state.lock();
            if state.owner.strong_count() > 0 {
                return Ok(());
            }
            state.owner = Arc::downgrade(&owner);
            (state.possible_paths.clone(), state.previous_path.clone())
        };
        if let [path] = &sources[..] {
            assert_eq!(
                find_inode(&self.client, path).await?,
                Some(entry.inode),
                "P2: the lookup of {path:?}"
            );
        }
        if let Some(path) = previous_path {
            assert_eq!(
                find_inode(&self.client, &path).await?,
                None,
                "P2: {path:?} was renamed"
            );
        }
        entry.state.lock().possible_paths.push(target.clone());
        for source in &sources {
            let request = RenameEntry {
                source_parent: source.0,
                source_name: source.1.clone(),
                target_parent: target.0,
                target_name: target.1.clone(),
                mode: RenameMode::NoReplace,
            };
            let result = self.client.rename_entry(request).await;
            let mut state = entry.state.lock();
            match result {
                Err(Error::File(FileError::NotFound)) => continue,
                Err(Error::File(FileError::InvalidArgument))
                    if entry.is_directory && other.is_directory =>
                {
                    model.observer.count_event("rename refused as a loop");
                    state.possible_paths.pop();
                }
                Err(error) => {
                    if matches!(error, Error::File(_)) {
                        state.possible_paths.pop();
                    }
                    return Err(error);
                }
                Ok(()) => {
                    (state.possible_paths, state.previous_path) =
                        (vec![target], Some(source.clone()))
                }
            }
            return Ok(());
        }
        panic!("P2 or I11: {} is at none of {sources:?}", entry.inode);
    }

    /// Takes a file through two names in a new and an old directory, and uses it after both end.
    pub(super) async fn run_link(&mut self) -> Result<()> {
        let (directory_path, link_path) =
            (self.generate_path("private"), self.generate_path("link"));
        let content = generate_content(
            self.generate_id(),
            self.generate_length(self.model.profile.max_file_bytes),
        );
        let (head, tail) = content.split_at(self.generator.random_range(0..content.len()));
        let unlinked_duration = self.generate_delay(3000);
        let client = &self.client;
        let directory = super::create_directory(client, &directory_path).await?;
        let path = create_path(directory, "file");
        let file = client
            .create_file(describe_inode(&path), Access::ReadWrite)
            .await?;
        let inode = file.get_cached_attributes().inode;
        file.write(WritePosition::At(0), head).await?;
        let link = CreateLink {
            parent: link_path.0,
            name: link_path.1.clone(),
            inode,
        };
        assert_eq!(
            client.create_link(link).await?.link_count,
            2,
            "I11: the link count of {inode}"
        );
        match remove_path(client, &directory_path, true).await {
            Err(Error::File(FileError::NotEmpty)) => {}
            result => panic!(
                "{directory_path:?} was removed with an entry: {:?}",
                result?
            ),
        }
        remove_path(client, &path, false).await?;
        assert!(
            read_file(client, &link_path).await? == head,
            "P5: {link_path:?} has wrong bytes"
        );
        remove_path(client, &link_path, false).await?;
        remove_path(client, &directory_path, true).await?;
        assert_eq!(
            find_inode(client, &directory_path).await?,
            None,
            "{directory_path:?} was removed"
        );
        sleep(unlinked_duration).await;
        file.write(WritePosition::At(head.len() as u64), tail)
            .await?;
        verify_credit(file.flush().await)?;
        assert_eq!(
            client.get_attributes(inode).await?.link_count,
            0,
            "I11: the link count of {inode}"
        );
        assert!(
            read_to_end(&file, 1 << 20).await? == content,
            "P5: the unlinked {inode} has wrong bytes"
        );
        verify_credit(file.close().await)
    }
}
