//! Lets a worker continue the nodes, handles and locks of its predecessor; see `journal/mount-supervisor.md`.
//!
//! Invariants:
//! - What the kernel can refer to is recorded before the reply that tells it.
//! - What the records lack is unknown, and a restored state gives the same records again.
//! - The pages that a mapping can use are dropped before the predecessor's leases end.

mod appends;
pub(crate) mod compatibility;
pub(crate) mod drain;
pub(crate) mod file_record;
pub(crate) mod gate;
mod inherited_pages;

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use fuser::{FileHandle, OpenFlags, RequestId};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use shinglefs_client::{Access, FileDescription, InheritedRecords, RecordKind, RecordValue};

use crate::cache::state::HandleMode;
use crate::context::RequestContext;
use crate::kernel::queue::QueueSettings;
use crate::mount::services::Services;
use crate::requests::directories::RecordedDirectoryHandle;
use crate::requests::lock_holders::HolderIdentity;
use crate::requests::open_file::OpenFile;
use crate::takeover::file_record::RecordedFile;
use crate::takeover::inherited_pages::{DroppedPages, drop_mappable_pages};

/// Its value is the address of the mount's supervisor.
pub const CONTROL_XATTR: &str = "system.shinglefs.supervisor";

pub fn read_control_address(path: &Path) -> io::Result<Vec<u8>> {
    let mut buffer = [0; 128];
    let length_bytes = rustix::fs::getxattr(path, CONTROL_XATTR, &mut buffer)?;
    Ok(buffer[..length_bytes].to_vec())
}

/// What a worker gets from the earlier ones of its mount.
pub struct Inheritance {
    pub records: InheritedRecords,
    pub mount_ids: Vec<u64>,
    /// Whether none of them has begun a change that is still unanswered.
    pub is_drained: bool,
    /// A resent request that none of them has read.
    pub unread_request_id: Option<u64>,
}

/// Its counters are whether the handle's next write would repeat bytes of an append, its known version, and
/// whether it is rewriting the file.
#[derive(Serialize, Deserialize)]
struct RecordedFileHandle {
    file: FileDescription,
    request_id: u64,
    flags: i32,
    is_cached: bool,
    is_mappable: bool,
    opener_uid: u32,
    opener_process_id: Option<i32>,
}

impl RecordValue for RecordedFileHandle {
    const KIND: RecordKind = RecordKind::FileHandle;
}

impl OpenFile {
    /// Call it before the reply to the open.
    pub fn record_handle(&self, opener_uid: u32, request_id: RequestId) {
        let value = RecordedFileHandle {
            file: self.file.describe_handle(),
            request_id: request_id.0,
            flags: self.flags.0,
            is_cached: self.mode.is_cached,
            is_mappable: self.mode.is_mappable,
            opener_uid,
            opener_process_id: self.opener_process_id.get().copied(),
        };
        let record = self.cache.client.records().add_record(&value, [0; 3]);
        *self.record.lock() = Some((request_id, record));
        if self.file.access() == Access::ReadWrite {
            (self.cache.state.lock()).add_record(self.cache.client.records(), self.cache.inode);
            self.update_record();
        }
    }

    pub fn update_record(&self) {
        let is_rewriting = self.is_rewriting(&self.cache.state.lock());
        if let Some((_, record)) = &*self.record.lock() {
            record.set_counter(1, self.known_version.load(Relaxed));
            record.set_counter(2, is_rewriting.into());
        }
    }

    /// Call it after the last commit. A successor takes all changes since the known version for another mount's.
    pub fn skip_local_changes(&self) {
        let known_version = self.known_version.load(Relaxed);
        self.raise_known_version(self.file.skip_local_versions(known_version));
    }
}

pub fn find_opened_handle(services: &Services, request_id: RequestId) -> Option<FileHandle> {
    let is_match =
        |open: &OpenFile| (open.record.lock().as_ref()).is_some_and(|(id, _)| *id == request_id);
    let files = services.files.files.read();
    files
        .iter()
        .find_map(|(handle, open)| is_match(open).then_some(FileHandle(*handle)))
}

/// Call it before the first request is read.
pub async fn take_over(
    services: &Arc<Services>, queue: QueueSettings, mut inheritance: Inheritance,
) -> io::Result<()> {
    let (records, gate) = (&mut inheritance.records, &services.dispatcher.gate);
    (gate.has_predecessor_crashed).store(!inheritance.is_drained, SeqCst);
    if let Some(id) = inheritance.unread_request_id {
        gate.add_unexecuted_request(RequestId(id));
    }
    services.nodes.adopt_nodes(records)?;
    services.entries.ttls.adopt_records(records)?;
    services.early_creates.adopt_creations(records)?;
    let handles = records.list_values::<RecordedFileHandle>()?;
    let mappable_files = (handles.iter().filter(|(handle, _)| handle.is_mappable))
        .map(|(handle, _)| handle.file.attributes.inode);
    drop_mappable_pages(
        services,
        queue,
        records,
        mappable_files,
        inheritance.is_drained,
    )
    .await?;
    let descriptions = Vec::from_iter(handles.iter().map(|(handle, counters)| {
        let mut description = handle.file.clone();
        description.is_append_interrupted = counters[0] != 0;
        description
    }));
    let directories = records.list_values::<RecordedDirectoryHandle>()?;
    let directory_inodes = Vec::from_iter(directories.iter().map(|(handle, _)| handle.inode));
    let (files, shard_handles, current_shards) = (services.client)
        .take_over(
            &inheritance.mount_ids,
            records,
            &descriptions,
            &directory_inodes,
        )
        .await?;
    for (handle, _) in directories {
        let shard_handle = shard_handles.get(&handle.inode).cloned();
        services.directories.add_handle(handle, shard_handle);
    }
    let sizes = BTreeMap::from_iter(files.iter().map(|file| {
        let attributes = file.get_cached_attributes();
        (attributes.inode, attributes.size_bytes)
    }));
    for (file, (handle, counters)) in files.into_iter().zip(handles) {
        adopt_file(services, file, &handle, counters);
    }
    for (value, counters) in records.list_values::<RecordedFile>()? {
        let cache = services.nodes.find_cache(value.inode);
        if let Some((cache, size_bytes)) = cache.zip(sizes.get(&value.inode)) {
            // The size from the open is no bound for what the kernel has.
            let size_bytes = match current_shards.contains(&value.inode.shard()) {
                true => *size_bytes,
                false => value.stable_size_bytes.max(counters[1]),
            };
            (cache.state.lock()).adopt_record(
                services.client.records(),
                (value, counters),
                size_bytes,
            );
        }
    }
    for (identity, _) in records.list_values::<HolderIdentity>()? {
        if let Some(open) = services.files.find_file(FileHandle(identity.handle)) {
            services.lock_holders.adopt_holder(&open, identity);
        }
    }
    let mut dropped_ranges = BTreeMap::<_, RangeSet<u64>>::new();
    for (DroppedPages(inode), [start, end, _]) in records.list_values()? {
        dropped_ranges.entry(inode).or_default().insert(start..end);
    }
    let files = Vec::from_iter(services.files.files.read().values().cloned());
    for open in files.iter().filter(|open| open.mode.is_mappable) {
        if let Some(ranges) = dropped_ranges.remove(&open.cache.inode) {
            let range = ranges
                .first()
                .zip(ranges.last())
                .map(|(first, last)| first.start..last.end);
            tracing::error!(inode = %open.cache.inode, ?range, "the previous worker has lost stores");
            let _locks = services.create_fence(None).require_locks(open).await;
            (ranges.into_iter()).for_each(|range| open.file.record_lost_stores(range));
        }
        // It needs no request now, and would later drop the new pages.
        if !open.cache.state.lock().has_pages() {
            revalidate_pages(open).await;
        }
    }
    Ok(())
}

fn adopt_file(
    services: &Services, file: shinglefs_client::File, handle: &RecordedFileHandle,
    [_, known_version, is_rewriting]: [u64; 3],
) {
    let attributes = file.get_cached_attributes();
    // The predecessor may have ended during the release of this handle.
    let Some(cache) = services.nodes.find_cache(attributes.inode) else {
        tokio::spawn(async move { file.close().await });
        return;
    };
    let mode = HandleMode {
        is_cached: handle.is_cached,
        is_mappable: handle.is_mappable,
    };
    if !mode.is_cached {
        file.enable_small_read_cache();
    }
    {
        let mut state = cache.state.lock();
        state.record_report(
            attributes.size_bytes,
            attributes.data_version,
            std::time::Instant::now(),
        );
        state.may_be_mapped |= mode.is_mappable;
        state.has_loopback_name = true;
    }
    // The drain may have dropped the pages of a resent write, which a fill can precede.
    drop(cache.racing_requests.record_invalidation(0..0));
    let mut open = OpenFile::new(file, cache, mode, OpenFlags(handle.flags));
    open.known_version.store(known_version, Relaxed);
    open.is_opened_for_rewrite |= is_rewriting != 0;
    let open = Arc::new(open);
    services
        .files
        .files
        .write()
        .insert(handle.file.id, open.clone());
    if let Some(process_id) = handle.opener_process_id {
        open.opener_process_id.get_or_init(|| process_id);
    }
    let opener = RequestContext::from_process(handle.opener_uid, handle.opener_process_id);
    services.record_opener(
        FileHandle(handle.file.id),
        opener,
        RequestId(handle.request_id),
    );
    if open.file.has_locks() {
        services.lock_holders.watch_locks(&open);
    }
}

async fn revalidate_pages(open: &OpenFile) {
    if let Err(error) = open.cache.revalidate_pages(&open.file).await {
        tracing::warn!(
            ?error,
            "cannot drop the inherited pages of {}",
            open.cache.inode
        );
    }
}

/// Drops the remaining pages that have no base, or may have bytes of an interrupted change. That needs requests.
pub fn drop_inherited_pages(services: &Arc<Services>) {
    let files = services.files.files.read();
    for open in files.values().filter(|open| {
        open.file.access() == Access::ReadWrite && open.cache.state.lock().has_pages()
    }) {
        let open = open.clone();
        tokio::spawn(async move {
            let _permit = open.cache.kernel.write_back_permits.acquire().await;
            revalidate_pages(&open).await;
        });
    }
}
