//! Opens and creates regular files, and holds their handles.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, FopenFlags, INodeNo, OpenAccMode, OpenFlags, Owner, Request};
use futures::future::OptionFuture;
use parking_lot::RwLock;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::fs::OFlags;
use scopeguard::ScopeGuard;
use shinglefs_client::{Access, Client, File, NewInode, ReservedIds};
use shinglefs_protocol::file::{Attributes, FileKind, SetAttributes};
use shinglefs_protocol::{Error, FileError, InodeId};

use crate::cache::pages::PageCache;
use crate::cache::state::HandleMode;
use crate::context::RequestContext;
use crate::context::callers::{Caller, SLEEP_TIMEOUT};
use crate::context::descriptors::find_fstat_handle;
use crate::context::host::read_protection_level;
use crate::convert::{RequestResult, has_flag, to_entry_error};
use crate::inodes::aliases::Location;
use crate::inodes::table::InodeTable;
use crate::mount::capabilities::KernelFeatures;
use crate::requests::attributes::InodeAttributes;
use crate::requests::entries::Entries;
use crate::requests::open_file::OpenFile;
use crate::requests::permissions::{fetch_access_rules, find_protection_level};
use crate::requests::privileges::{SETGID, UnprivilegedCaller};

/// The `GETATTR` of a call with a path follows its `LOOKUP` within this time.
const MAX_PATH_QUERY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct OpenRequest {
    flags: OpenFlags,
    requester: RequestContext,
    caller: Option<UnprivilegedCaller>,
    time: Instant,
}

impl OpenRequest {
    pub fn new(request: &Request, owner: Owner, flags: OpenFlags, is_unprivileged: bool) -> Self {
        let mut requester = RequestContext::from_request(request);
        requester.supplementary_gid = owner.supplementary_gid;
        Self {
            flags,
            requester,
            caller: UnprivilegedCaller::from_request(request, is_unprivileged),
            time: Instant::now(),
        }
    }
}

/// A file whose node the kernel gets before its creation; see [`crate::requests::early_creates`].
pub struct AnnouncedFile {
    pub ids: ReservedIds,
    /// The expected ones. A default ACL can make them differ, which the kernel learns within the `open`.
    attributes: Attributes,
    cache: Arc<PageCache>,
    mode: HandleMode,
    flags: OpenFlags,
}

impl AnnouncedFile {
    pub fn get_reply(&self) -> (Attributes, (FileHandle, FopenFlags)) {
        let flags = get_reply_flags(self.mode, self.flags);
        (self.attributes, (FileHandle(self.ids.file_id), flags))
    }
}

fn get_reply_flags(mode: HandleMode, flags: OpenFlags) -> FopenFlags {
    let mut reply_flags = FopenFlags::empty();
    reply_flags.set(
        FopenFlags::FOPEN_KEEP_CACHE,
        !has_flag(flags, OFlags::TRUNC),
    );
    reply_flags.set(
        FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES,
        !mode.is_cached,
    );
    reply_flags
}

pub struct FileHandles {
    pub client: Client,
    pub features: KernelFeatures,
    pub is_page_cache_bypassed: bool,
    pub nodes: Arc<InodeTable>,
    pub entries: Arc<Entries>,
    pub attributes: Arc<InodeAttributes>,
    pub files: RwLock<FxHashMap<u64, Arc<OpenFile>>>,
    /// Those of `files` through which the kernel has written back stores.
    pub storing_handles: RwLock<FxHashSet<u64>>,
}

fn get_access(flags: OpenFlags) -> Access {
    match flags.acc_mode() {
        OpenAccMode::O_RDONLY => Access::ReadOnly,
        OpenAccMode::O_WRONLY | OpenAccMode::O_RDWR => Access::ReadWrite,
    }
}

/// Returns the permissions that an open with `flags` needs.
pub fn get_required_access(flags: OpenFlags) -> rustix::fs::Access {
    use rustix::fs::Access;
    const FMODE_EXEC: OFlags = OFlags::from_bits_retain(0x20);
    match flags.acc_mode() {
        _ if has_flag(flags, FMODE_EXEC) => Access::EXEC_OK,
        OpenAccMode::O_RDONLY if !has_flag(flags, OFlags::TRUNC) => Access::READ_OK,
        OpenAccMode::O_WRONLY => Access::WRITE_OK,
        _ => Access::READ_OK | Access::WRITE_OK,
    }
}

impl FileHandles {
    pub fn find_file(&self, handle: FileHandle) -> Option<Arc<OpenFile>> {
        self.files.read().get(&handle.0).cloned()
    }

    pub fn record_opener(&self, handle: FileHandle, thread: Option<Caller>) {
        if let Some((open, thread)) = self.find_file(handle).zip(thread) {
            open.opener.get_or_init(|| thread);
            if open.mode.is_mappable {
                open.cache.openers.add_thread(thread);
            }
        }
    }

    pub fn record_lookup(&self, attributes: &Attributes) {
        if attributes.kind == FileKind::Regular
            && self.client.is_writable(attributes.inode)
            && let Some(cache) = self.nodes.find_cache(attributes.inode)
        {
            cache
                .state
                .lock()
                .expected_path_queries
                .add_request(MAX_PATH_QUERY_DELAY);
        }
    }

    /// Applies [`OpenFile::check_size`] to an `fstat`, whose request names no handle.
    ///
    /// An unknown call may be the `open` of a later writer, which must not fail. If it has no path, it gets
    /// the size with the dropped bytes, provided that their reads fail through every handle.
    pub async fn check_fstat(
        &self, thread: Option<Caller>, attributes: &mut Attributes,
    ) -> RequestResult<()> {
        if attributes.kind != FileKind::Regular || !self.client.is_writable(attributes.inode) {
            return Ok(());
        }
        let check_size = |open: &Arc<OpenFile>| open.check_size(attributes.size_bytes);
        let is_same_inode = |open: &&Arc<OpenFile>| open.cache.inode == attributes.inode;
        let files = Vec::from_iter(self.files.read().values().filter(is_same_inode).cloned());
        let has_path = (files.first())
            .is_some_and(|open| open.cache.state.lock().expected_path_queries.take_request());
        let Some(writer) = files.iter().find(|open| check_size(open).is_err()) else {
            return Ok(());
        };
        let read = thread.map(|thread| thread.read_system_call(SLEEP_TIMEOUT));
        let call = OptionFuture::from(read).await.flatten();
        let query = call.map(|call| find_fstat_handle(writer.cache.clone(), call));
        let may_read_end = |open: &Arc<OpenFile>| {
            open.file
                .check_read(&(attributes.size_bytes..u64::MAX))
                .is_ok()
        };
        match OptionFuture::from(query).await {
            Some(Ok(handle)) => handle
                .and_then(|handle| self.find_file(handle))
                .as_ref()
                .map_or(Ok(()), check_size),
            _ if has_path || files.iter().any(may_read_end) => Ok(()),
            _ => {
                attributes.size_bytes = writer.file.compute_accepted_size(attributes.size_bytes);
                // The kernel then passes the reply to its caller, and keeps its own size.
                Ok((writer.cache.kernel).invalidate_attributes(INodeNo(attributes.inode.0))?)
            }
        }
    }

    pub fn remove_file(&self, handle: FileHandle) -> Option<Arc<OpenFile>> {
        self.storing_handles.write().remove(&handle.0);
        self.files.write().remove(&handle.0)
    }

    pub async fn open_file(
        &self, inode: InodeId, flags: OpenFlags,
    ) -> RequestResult<(FileHandle, FopenFlags)> {
        let file = self.client.open_file(inode, get_access(flags)).await?;
        self.add_handle(file, flags).await
    }

    pub async fn create_file(
        &self, parent: INodeNo, new_inode: NewInode, request: OpenRequest,
    ) -> RequestResult<(Attributes, (FileHandle, FopenFlags))> {
        let location = (parent, new_inode.name.clone());
        let (file, attributes) = self.create_or_open(&location, new_inode, request).await?;
        self.nodes.add_lookup(&location, &attributes);
        // The kernel counts no lookup for a request that fails.
        let forget_lookup = |node| self.nodes.forget_lookups(node, 1);
        let lookup_guard = scopeguard::guard(INodeNo(attributes.inode.0), forget_lookup);
        let handle = self.add_handle(file, request.flags).await?;
        ScopeGuard::into_inner(lookup_guard);
        Ok((attributes, handle))
    }

    /// Counts a lookup of a file that is yet to be created. Returns `None` if no id is reserved for it.
    pub fn announce_file(
        &self, parent: INodeNo, new_inode: &NewInode, flags: OpenFlags,
    ) -> Option<AnnouncedFile> {
        let directory = self.nodes.find_attributes(parent)?;
        let (ids, time) = (
            self.client.take_reserved_ids(new_inode.parent)?,
            self.client.get_time(),
        );
        let attributes = Attributes {
            inode: ids.inode,
            kind: FileKind::Regular,
            mode: new_inode.mode & !new_inode.umask.unwrap_or(0),
            uid: new_inode.uid,
            gid: match directory.mode & SETGID {
                0 => new_inode.gid,
                _ => directory.gid,
            },
            link_count: 1,
            device_number: 0,
            size_bytes: 0,
            allocated_bytes: 0,
            access_time: time,
            modification_time: time,
            change_time: time,
            data_version: 0,
            acl_digest: None,
        };
        (self.nodes).add_lookup(&(parent, new_inode.name.clone()), &attributes);
        let cache = (self.nodes.find_cache(ids.inode)).expect("a lookup has just been counted");
        let mode = self.select_mode(None, &cache, flags);
        Some(AnnouncedFile {
            ids,
            attributes,
            cache,
            mode,
            flags,
        })
    }

    pub async fn create_announced_file(
        &self, new_inode: NewInode, announced: AnnouncedFile,
    ) -> RequestResult<FileHandle> {
        let AnnouncedFile {
            ids,
            cache,
            mode,
            flags,
            ..
        } = announced;
        match (self
            .client
            .create_file_with_ids(new_inode, get_access(flags), Some(ids)))
        .await
        {
            Ok(file) => self.insert_handle(file, cache, mode, flags).await,
            // The kernel then resolves the path again, and opens the other mount's file.
            Err(Error::File(FileError::AlreadyExists)) if !has_flag(flags, OFlags::EXCL) => {
                Err(Errno::ESTALE.into())
            }
            Err(error) => Err(to_entry_error(error)),
        }
    }

    /// The kernel found no entry, but another mount may have created or removed one since.
    async fn create_or_open(
        &self, location: &Location, new_inode: NewInode, request: OpenRequest,
    ) -> RequestResult<(File, Attributes)> {
        let (client, flags) = (&self.client, request.flags);
        loop {
            match client
                .create_file(new_inode.clone(), get_access(flags))
                .await
            {
                Ok(file) => {
                    let attributes = file.get_cached_attributes();
                    return Ok((file, attributes));
                }
                Err(Error::File(FileError::AlreadyExists)) if !has_flag(flags, OFlags::EXCL) => {}
                Err(error) => return Err(to_entry_error(error)),
            }
            let existing = match client
                .look_up(new_inode.parent, new_inode.name.clone())
                .await
            {
                Err(Error::File(FileError::NotFound)) => continue,
                result => result.map_err(to_entry_error)?,
            };
            // The kernel checks no permission on a file that it takes for new. `ESTALE` makes it
            // resolve the path again and decide by itself.
            let credentials = request.requester.read_credentials();
            let (permissions, acl) = match fetch_access_rules(client, existing).await {
                Err(Error::File(FileError::StaleInode)) => continue,
                result => result?,
            };
            let is_permitted =
                credentials.may_access(permissions, acl.as_ref(), get_required_access(flags));
            let is_protected = self.is_protected(location.0, &existing, request.requester);
            if existing.kind == FileKind::Directory {
                return Err(Errno::EISDIR.into());
            } else if !is_permitted && credentials.is_complete || is_protected == Some(true) {
                return Err(Errno::EACCES.into());
            } else if !is_permitted || is_protected.is_none() || existing.kind != FileKind::Regular
            {
                self.entries.expect_retry_at(location);
                return Err(Errno::ESTALE.into());
            }
            let file = match self.open_and_truncate(existing.inode, request).await {
                Err(Error::File(FileError::StaleInode)) => continue,
                result => result?,
            };
            let mut attributes = client.get_attributes(existing.inode).await?;
            self.nodes
                .prepare_unconditional_report(&mut attributes, request.time, None)
                .await?;
            self.entries.link_counts.raise_low_count(&mut attributes);
            return Ok((file, attributes));
        }
    }

    /// Whether `fs.protected_regular` forbids `requester` to open `file` in `parent` with `O_CREAT`.
    /// Returns `None` if that depends on a setting that the mount cannot read.
    fn is_protected(
        &self, parent: INodeNo, file: &Attributes, requester: RequestContext,
    ) -> Option<bool> {
        let min_level = (self.nodes.access_permissions(parent, |state| state.latest))
            .filter(|_| file.kind == FileKind::Regular)
            .and_then(|directory| {
                find_protection_level(directory, file.permissions(), requester.uid)
            });
        min_level.map_or(Some(false), |min_level| {
            Some(read_protection_level()? >= min_level)
        })
    }

    async fn open_and_truncate(&self, inode: InodeId, request: OpenRequest) -> Result<File, Error> {
        let file = self
            .client
            .open_file(inode, get_access(request.flags))
            .await?;
        if has_flag(request.flags, OFlags::TRUNC) {
            let changes = SetAttributes {
                inode,
                size_bytes: Some(0),
                ..SetAttributes::default()
            };
            self.attributes
                .commit_changes(changes, request.caller)
                .await?;
        }
        Ok(file)
    }

    /// A volatile file bypasses the page cache: its followers are then exact, and delay no writer. So
    /// does an appender, because the kernel would split its records at page boundaries.
    ///
    /// But the kernel drops all pages of a file when it maps a direct handle, and some at each write
    /// through one. A direct read loses its bytes if its buffer is in a dropped page. So the handles
    /// that allow stores, and the others of their file, use the cache.
    ///
    /// `file` is `None` before its creation.
    fn select_mode(&self, file: Option<&File>, cache: &PageCache, flags: OpenFlags) -> HandleMode {
        let (may_be_mapped, is_append) = (
            cache.state.lock().may_be_mapped,
            has_flag(flags, OFlags::APPEND),
        );
        // The pages of earlier handles may have dropped bytes, and must not get the old ones back.
        let is_required = has_flag(flags, OFlags::DIRECT)
            || cache.state.lock().is_mappable() && file.is_some_and(File::is_incomplete);
        let may_read_directly = self.features.is_direct_handle_mappable;
        let is_direct = match flags.acc_mode() {
            OpenAccMode::O_RDONLY => {
                // Beside stores, a small file of one commit is more likely a sample than a new log.
                let is_sample = |file: &File| {
                    file.get_cached_attributes().data_version == 1
                        && !self.client.is_writable(cache.inode)
                        && !self.storing_handles.read().is_empty()
                };
                let is_preferred = self.is_page_cache_bypassed
                    || file.is_none_or(|file| file.is_volatile() && !is_sample(file));
                may_read_directly && (is_required || is_preferred && !may_be_mapped)
            }
            OpenAccMode::O_WRONLY => is_append || is_required || !may_be_mapped,
            OpenAccMode::O_RDWR => is_append || may_read_directly && is_required,
        };
        HandleMode {
            is_cached: !is_direct,
            is_mappable: flags.acc_mode() == OpenAccMode::O_RDWR,
        }
    }

    async fn add_handle(
        &self, file: File, flags: OpenFlags,
    ) -> RequestResult<(FileHandle, FopenFlags)> {
        let inode = file.get_cached_attributes().inode;
        let cache = self.nodes.find_cache(inode).ok_or(Errno::ESTALE)?;
        let mode = self.select_mode(Some(&file), &cache, flags);
        let handle = self.insert_handle(file, cache, mode, flags).await?;
        Ok((handle, get_reply_flags(mode, flags)))
    }

    async fn insert_handle(
        &self, file: File, cache: Arc<PageCache>, mode: HandleMode, flags: OpenFlags,
    ) -> RequestResult<FileHandle> {
        let handle = FileHandle(file.id());
        if !mode.is_cached {
            file.enable_small_read_cache();
        }
        let open = OpenFile::new(file, cache, mode, flags);
        open.revalidate_cache().await?;
        if open.file.access() == Access::ReadOnly && !open.cache.state.lock().has_pages() {
            open.file.prefetch_small_file();
        }
        self.files.write().insert(handle.0, Arc::new(open));
        Ok(handle)
    }
}
