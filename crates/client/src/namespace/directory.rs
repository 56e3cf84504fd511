//! An open directory. It holds one page of entries at a time.
//!
//! Positions are the shard's stable cookies, so an entry that exists throughout a listing is
//! returned exactly once, and any position that a listing returned can be resumed.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_protocol::file::{Attributes, DirectoryEntry, DirectoryPage, ReadDirectory};
use shinglefs_protocol::maintenance::FindName;
use shinglefs_protocol::{Error, FileError, InodeId, Result};

use crate::{Client, OpenHandle};

pub struct Directory {
    client: Client,
    inode: InodeId,
    /// The last page, and the cookie that it follows.
    cached_page: Mutex<Option<(u64, Arc<DirectoryPage>)>>,
}

impl Client {
    /// Returns the parent and the name of `directory`, unless it is the root or has just left that parent.
    pub async fn find_directory_entry(
        &self,
        directory: InodeId,
    ) -> Result<Option<(InodeId, Bytes)>> {
        let parent = self
            .read_directory(directory, i64::MAX as u64)
            .await?
            .parent;
        let request = FindName {
            parent,
            inode: directory,
        };
        Ok(self
            .cluster()
            .call_shard(&request)
            .await?
            .map(|name| (parent, name)))
    }

    /// Keeps `directory` on its shard, also after its removal, until the result is dropped. It also updates
    /// the cached times and link count, which no lease covers.
    pub async fn hold_directory(&self, directory: InodeId) -> Result<OpenHandle> {
        if let Some((handle, _)) = self.state.sessions.try_open_sealed(directory) {
            return Ok(handle);
        }
        let (handle, page) = self.state.sessions.open_file(directory).await?;
        self.leases().refresh_parent(page.attributes);
        Ok(handle)
    }

    /// Takes no lease and starts no prefetch, which suits a scan of a whole tree.
    pub async fn read_directory(
        &self,
        directory: InodeId,
        after_cookie: u64,
    ) -> Result<DirectoryPage> {
        self.cluster()
            .call_shard(&ReadDirectory {
                directory,
                after_cookie,
            })
            .await
    }

    /// Returns the first `count_entries` of a page with their attributes, and the cookie of any further ones.
    pub async fn list_attributes(
        &self,
        directory: InodeId,
        after_cookie: u64,
        count_entries: impl FnOnce(&[DirectoryEntry]) -> usize,
    ) -> Result<(Vec<(Bytes, Attributes)>, Option<u64>)> {
        let DirectoryPage {
            mut entries,
            is_last,
            ..
        } = self.read_directory(directory, after_cookie).await?;
        let has_more = !entries.split_off(count_entries(&entries)).is_empty() || !is_last;
        let next_cookie = entries
            .last()
            .filter(|_| has_more)
            .map(|entry| entry.cookie);
        let inodes = Vec::from_iter(entries.iter().map(|entry| entry.target.inode));
        let (records, mut results) = (self.get_batch_attributes(inodes).await?, Vec::new());
        for DirectoryEntry { name, target, .. } in entries {
            let attributes = match records.get(&target.inode) {
                Some(attributes) => *attributes,
                // A rename may have replaced the inode, and so have kept the name.
                None => match self.look_up(directory, name.clone()).await {
                    Err(Error::File(FileError::NotFound)) => continue,
                    result => result?,
                },
            };
            results.push((name, attributes));
        }
        Ok((results, next_cookie))
    }

    pub fn open_directory(&self, inode: InodeId) -> Directory {
        Directory {
            client: self.clone(),
            inode,
            cached_page: Mutex::new(None),
        }
    }
}

impl Directory {
    /// Returns the parent directory and up to `max_count` entries after `after_cookie`, without
    /// `.` and `..`. No entries means the end. Cookie 0 starts a new listing.
    pub async fn list_entries(
        &self,
        after_cookie: u64,
        max_count: usize,
    ) -> Result<(InodeId, Vec<DirectoryEntry>)> {
        let cached_page = self.cached_page.lock().clone();
        let page = match cached_page {
            Some((start, page)) if can_resume(start, &page, after_cookie) => page,
            _ => {
                let page = self.fetch_page(after_cookie).await?;
                let scans = &self.client.state.directory_scans;
                scans
                    .lock()
                    .record_page(self.inode, after_cookie == 0, &page);
                *self.cached_page.lock() = Some((after_cookie, page.clone()));
                page
            }
        };
        let index = page
            .entries
            .partition_point(|entry| entry.cookie <= after_cookie);
        let entries = page.entries[index..].iter().take(max_count);
        Ok((page.parent, entries.cloned().collect()))
    }

    async fn fetch_page(&self, after_cookie: u64) -> Result<Arc<DirectoryPage>> {
        let directory = self.inode;
        if after_cookie == 0 {
            return self.client.leases().list_directory(directory).await;
        }
        Ok(Arc::new(
            self.client.read_directory(directory, after_cookie).await?,
        ))
    }
}

fn can_resume(page_start: u64, page: &DirectoryPage, after_cookie: u64) -> bool {
    let has_later_entry = page
        .entries
        .last()
        .is_some_and(|last| last.cookie > after_cookie);
    after_cookie != 0 && page_start <= after_cookie && (page.is_last || has_later_entry)
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::file::{EntryTarget, FileKind};

    use super::*;

    #[test]
    fn page_is_reused_only_for_cookies_that_it_covers() {
        let entry = DirectoryEntry {
            cookie: 20,
            name: "name".into(),
            target: EntryTarget {
                inode: InodeId(2),
                kind: FileKind::Regular,
            },
        };
        let mut page = DirectoryPage {
            parent: InodeId::ROOT,
            entries: vec![entry],
            is_last: false,
        };
        let actual = [9, 10, 19, 20].map(|cookie| can_resume(10, &page, cookie));
        assert_eq!(actual, [false, true, true, false]);
        page.is_last = true;
        assert!(can_resume(10, &page, 20));
        assert!(!can_resume(0, &page, 0));
    }
}
