//! The recently used extent pages of one open inode.
//!
//! A page is used only if it is as new as every data version that this mount has seen, and was
//! requested after every local commit that the reader must see.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use shinglefs_protocol::file::{Attributes, ExtentPage};
use shinglefs_protocol::segment::{Extent, SegmentLayout, merge_adjacent_extents};
use shinglefs_protocol::{Error, Result, SegmentId};

const MAX_PAGE_COUNT: usize = 4;

/// All extents of `range` at one data version.
pub struct Page {
    pub range: Range<u64>,
    pub size_bytes: u64,
    extents: Vec<Extent>,
    layouts: FxHashMap<SegmentId, Arc<SegmentLayout>>,
    pub data_version: u64,
    commit_count: u64,
}

impl Page {
    /// Returns the whole extents that overlap `range`.
    pub fn find_extents(&self, range: Range<u64>) -> &[Extent] {
        let first = self
            .extents
            .partition_point(|extent| extent.end_offset() <= range.start);
        let rest = &self.extents[first..];
        &rest[..rest.partition_point(|extent| extent.file_offset < range.end)]
    }

    pub fn get_layout(&self, segment: SegmentId) -> Result<&Arc<SegmentLayout>> {
        if segment == SegmentId::for_lost_bytes(segment.shard()) {
            return Err(Error::BytesLost);
        }
        self.layouts
            .get(&segment)
            .ok_or(Error::UnknownSegment { segment })
    }
}

pub struct ExtentCache {
    attributes: Attributes,
    /// Newest first.
    pages: VecDeque<Arc<Page>>,
}

impl ExtentCache {
    pub fn new(attributes: Attributes) -> Self {
        Self {
            attributes,
            pages: VecDeque::new(),
        }
    }

    pub fn attributes(&self) -> Attributes {
        self.attributes
    }

    pub fn observe_attributes(&mut self, attributes: Attributes) {
        let is_resized = attributes.size_bytes != self.attributes.size_bytes;
        if attributes.data_version >= self.attributes.data_version {
            if is_resized || attributes.data_version > self.attributes.data_version {
                self.pages.clear();
            }
            self.attributes = attributes;
        }
    }

    pub fn clear_pages(&mut self) {
        self.pages.clear();
    }

    /// Returns a page that covers `offset` and was requested at `commit_count` or later.
    pub fn find_page(&self, offset: u64, commit_count: u64) -> Option<Arc<Page>> {
        let mut pages = self.pages.iter();
        pages
            .find(|page| page.range.contains(&offset) && page.commit_count >= commit_count)
            .cloned()
    }

    /// `commit_count` is the write buffer's count from before the page was requested at `offset`.
    pub fn insert_page(&mut self, offset: u64, reply: ExtentPage, commit_count: u64) -> Arc<Page> {
        self.observe_attributes(reply.attributes);
        let mut extents = reply.extents;
        merge_adjacent_extents(&mut extents);
        let layouts = reply.layouts.into_iter();
        let page = Arc::new(Page {
            range: offset..reply.end_offset,
            size_bytes: reply.attributes.size_bytes,
            extents,
            layouts: layouts
                .map(|layout| (layout.id, Arc::new(layout)))
                .collect(),
            data_version: reply.attributes.data_version,
            commit_count,
        });
        if page.data_version == self.attributes.data_version {
            self.pages.truncate(MAX_PAGE_COUNT - 1);
            self.pages.push_front(page.clone());
        }
        page
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::InodeId;

    use super::*;
    use crate::namespace::attributes::tests::create_attributes;

    fn create_page(data_version: u64) -> ExtentPage {
        ExtentPage {
            reserved_bytes: 0,
            attributes: Attributes {
                data_version,
                ..create_attributes(InodeId(2))
            },
            lifetime: Default::default(),
            extents: Vec::new(),
            layouts: Vec::new(),
            end_offset: 100,
        }
    }

    #[test]
    fn page_is_stale_after_local_commit_or_newer_version() {
        let mut cache = ExtentCache::new(create_page(1).attributes);
        cache.insert_page(10, create_page(1), 5);
        let actual = [(9, 5), (10, 5), (100, 5), (10, 6)]
            .map(|(offset, commit_count)| cache.find_page(offset, commit_count).is_some());
        assert_eq!(actual, [false, true, false, false]);
        cache.observe_attributes(create_page(2).attributes);
        assert!(cache.find_page(10, 5).is_none());
    }

    #[test]
    fn late_reply_with_older_version_is_not_cached() {
        let mut cache = ExtentCache::new(create_page(2).attributes);
        cache.insert_page(0, create_page(1), 0);
        assert!(cache.find_page(0, 0).is_none());
        assert_eq!(cache.attributes().data_version, 2);
    }
}
