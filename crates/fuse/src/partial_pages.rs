//! Keeps readers from seeing the zero padding of a growing file's last cached page.
//!
//! The kernel raises a file's size first and drops that page afterwards, so a concurrent read can
//! return the padding as data. Therefore the mount drops the page before it reports a larger size.

use fuser::{Errno, INodeNo};
use shinglefs_client::{Access, File};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::Attributes;

use crate::convert::RequestResult;
use crate::dispatch::MountState;

#[derive(Clone, Copy, PartialEq)]
pub struct PartialPage {
    /// No cached page of the file has padding below this offset.
    padding_offset: u64,
    /// Detects reads that started during an invalidation.
    read_count: u64,
}

impl MountState {
    /// Call it before a read that fills the page cache up to `end_offset`.
    pub fn record_cached_read(&self, file: &File, end_offset: u64) {
        let mut pages = self.partial_pages.lock();
        // Sampled under the lock, so that a request that learns a larger size finds the record.
        let attributes = file.get_cached_attributes();
        if end_offset > attributes.size_bytes {
            let page = pages.entry(attributes.inode).or_insert(PartialPage {
                padding_offset: u64::MAX,
                read_count: 0,
            });
            page.padding_offset = page.padding_offset.min(attributes.size_bytes);
            page.read_count += 1;
        }
    }

    /// Returns the record of a page whose padding a size of `size_bytes` would expose to a reader.
    pub fn find_exposed_page(&self, inode: InodeId, size_bytes: u64) -> Option<PartialPage> {
        let page = *self.partial_pages.lock().get(&inode)?;
        (page.padding_offset < size_bytes && self.client.is_open(inode)).then_some(page)
    }

    /// Call it once reads return bytes up to `size_bytes`, before the kernel raises its size.
    pub async fn drop_exposed_page(&self, inode: InodeId, size_bytes: u64) -> RequestResult<()> {
        if let Some(exposed) = self.find_exposed_page(inode, size_bytes) {
            self.invalidate_pages(inode, exposed.padding_offset).await?;
            let mut pages = self.partial_pages.lock();
            if pages.get(&inode) == Some(&exposed) {
                pages.remove(&inode);
            }
        }
        Ok(())
    }

    /// Call it before `attributes` are sent to the kernel.
    ///
    /// After an invalidation the kernel ignores the sizes in all outstanding replies, so a read
    /// would end early. Storing the last byte raises the size instead, but could undo a concurrent
    /// write on this mount.
    pub async fn prepare_size_report(&self, attributes: Attributes) -> RequestResult<()> {
        let (inode, size_bytes) = (attributes.inode, attributes.size_bytes);
        let Some(exposed) = self.find_exposed_page(inode, size_bytes) else {
            return Ok(());
        };
        if self.client.is_writable(inode) {
            return self.drop_exposed_page(inode, size_bytes).await;
        }
        let file = self.client.open_file(inode, Access::ReadOnly).await?;
        // An unreadable byte fails the read that needs it, and not this request.
        let byte = file
            .read(size_bytes - 1, 1)
            .await
            .unwrap_or_default()
            .concat();
        self.invalidate_pages(inode, exposed.padding_offset).await?;
        self.notify_kernel(move |notifier| notifier.store(INodeNo(inode.0), size_bytes - 1, &byte))
            .await?;
        // The stored byte can start a new partial page.
        if let Some(page) = self.partial_pages.lock().get_mut(&inode) {
            page.padding_offset = page.padding_offset.max(size_bytes);
        }
        Ok(())
    }

    /// Makes the kernel write back and drop the file's pages from the one that holds `offset`.
    pub async fn invalidate_pages(&self, inode: InodeId, offset: u64) -> RequestResult<()> {
        self.invalidate_range(inode, offset, 0).await
    }

    /// Does the same for the pages of a range. A `length_bytes` of 0 extends it to the end.
    pub async fn invalidate_range(
        &self, inode: InodeId, offset: u64, length_bytes: u32,
    ) -> RequestResult<()> {
        let node = INodeNo(inode.0);
        self.notify_kernel(move |notifier| {
            notifier.inval_inode(node, offset as i64, length_bytes.into())
        })
        .await
    }

    /// Uses its own thread: the kernel waits for reads and write-backs, which need the runtime.
    pub async fn notify_kernel(
        &self, notify: impl FnOnce(fuser::Notifier) -> std::io::Result<()> + Send + 'static,
    ) -> RequestResult<()> {
        let notifier = self.notifier.wait().clone();
        let result = tokio::task::spawn_blocking(move || notify(notifier)).await;
        Ok(result.map_err(|_| Errno::EIO)?.map_err(Errno::from)?)
    }
}
