//! Applies what a copy has done with stored bytes to all extents that refer to them (I13).

use std::collections::BTreeMap;

use shinglefs_protocol::SegmentId;
use shinglefs_protocol::segment::Extent;

/// Disjoint ranges of stored bytes, each with the extent that represented it in the copy, and a value.
pub struct AddressMap<T>(BTreeMap<(SegmentId, u64), (Extent, T)>);

impl<T> Default for AddressMap<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> AddressMap<T> {
    pub fn insert_extent(&mut self, extent: Extent, value: T) {
        let key = (extent.stripe.segment, extent.get_addresses().end);
        self.0.insert(key, (extent, value));
    }

    pub fn append_map(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    /// Lists the parts of `extent` that the map has, each with its offset in that range, and the value.
    pub fn list_overlaps(&self, extent: Extent) -> impl Iterator<Item = (Extent, u32, &T)> {
        let segment = extent.stripe.segment;
        let rows =
            (self.0).range((segment, extent.get_addresses().start + 1)..=(segment, u64::MAX));
        rows.map_while(move |(_, (stored, value))| {
            let part = extent.clip_to_addresses(stored.get_addresses())?;
            Some((part, part.stripe_offset - stored.stripe_offset, value))
        })
    }
}
