//! Reads committed bytes together with the extents that hold them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use shinglefs_protocol::Result;
use shinglefs_protocol::segment::Extent;

use crate::open_inodes::OpenInode;

#[derive(Default)]
pub(crate) struct Snapshot {
    /// Beyond the end of the file, it has zeros.
    pub content: Bytes,
    pub extents: Vec<Extent>,
    pub size_bytes: u64,
}

impl OpenInode {
    pub(crate) async fn read_snapshot(self: &Arc<Self>, range: Range<u64>) -> Result<Snapshot> {
        let read_range = || async {
            let (mut snapshot, mut buffers) = (Snapshot::default(), Vec::new());
            let mut position = range.start;
            while position < range.end {
                let page = self.get_page(position).await?;
                let part = position..range.end.min(page.range.end);
                self.read_page(&page, part.clone(), &mut buffers).await?;
                let extents = page.find_extents(part.clone()).iter();
                (snapshot.extents)
                    .extend(extents.filter_map(|extent| extent.clip_to_range(part.clone())));
                (snapshot.size_bytes, position) = (page.size_bytes, part.end);
            }
            snapshot.content = buffers.concat().into();
            Ok(snapshot)
        };
        self.follow_relocations(read_range).await
    }
}
