//! An open directory. It holds one page of entries at a time.
//!
//! Positions are the shard's stable cookies, so an entry that exists throughout a listing is
//! returned exactly once, and any position that a listing returned can be resumed.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_protocol::file::{DirectoryEntry, DirectoryPage, ReadDirectory};
use shinglefs_protocol::maintenance::FindName;
use shinglefs_protocol::{InodeId, Result};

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
        let after_cookie = i64::MAX as u64;
        let parent = self
            .cluster()
            .call_shard(&ReadDirectory {
                directory,
                after_cookie,
            })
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
        let (handle, page) = self.state.sessions.open_file(directory).await?;
        self.leases().refresh_parent(page.attributes);
        Ok(handle)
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
        let request = ReadDirectory {
            directory,
            after_cookie,
        };
        Ok(Arc::new(self.client.cluster().call_shard(&request).await?))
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
