//! Operations on directory entries.

pub(crate) mod acl_cache;
pub(crate) mod acls;
pub(crate) mod attributes;
pub(crate) mod directory;
pub(crate) mod directory_scans;
pub(crate) mod name_predictor;
pub(crate) mod publication;
pub(crate) mod rename_turns;
pub(crate) mod reserved_ids;
mod scan_prefetch;
pub(crate) mod seals;

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use shinglefs_protocol::file::{
    Attributes, Conditional, CreateInode, CreateLink, CreatedEntry, FileKind, MAX_NAME_BYTES,
    MAX_SYMLINK_BYTES, ReadSymlink, RemoveEntry, RenameEntry, RenameMode, ReserveInodes,
};
use shinglefs_protocol::lease::CacheKey;
use shinglefs_protocol::lookups::Location;
use shinglefs_protocol::session::{Mutation, ShardRequest};
use shinglefs_protocol::{Error, FileError, InodeId, Result, SessionId, ShardId};

use crate::{Client, ReservedIds};

/// How often a lookup is repeated when the entry's inode vanishes before its attributes are read.
const MAX_LOOKUP_ATTEMPT_COUNT: usize = 16;
/// The pause between queries while the next keep-alive replaces an expired session.
const SESSION_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The name, mode and owner of an inode to create.
#[derive(Clone, Debug)]
pub struct NewInode {
    pub parent: InodeId,
    pub name: Bytes,
    pub mode: u16,
    /// See [`CreateInode::umask`].
    pub umask: Option<u16>,
    pub uid: u32,
    pub gid: u32,
}

/// The lookups that are expected to follow the request for a new file.
#[derive(Default)]
pub(crate) struct PredictedLookups {
    pub during_creation: Vec<Location>,
    pub after_creation: Vec<Location>,
    /// After the file's last commit.
    pub after_commit: Vec<Location>,
}

impl NewInode {
    pub(crate) fn into_request(self, kind: FileKind) -> Result<CreateInode> {
        check_name(&self.name)?;
        Ok(CreateInode {
            parent: self.parent,
            name: self.name,
            kind,
            mode: self.mode,
            uid: self.uid,
            gid: self.gid,
            device_number: 0,
            symlink_target: Bytes::new(),
            handle_sequence: None,
            inode_shard: None,
            umask: self.umask,
        })
    }
}

impl Client {
    /// Returns ids for [`Self::create_file_with_ids`] in `parent`, if it has some. It reserves more in the background.
    pub fn take_reserved_ids(&self, parent: InodeId) -> Option<ReservedIds> {
        let shard = parent.shard();
        let start_refill = || drop(tokio::spawn(self.clone().refill_pool(shard)));
        let inode = self
            .state
            .inode_reservations
            .take_inode(shard, start_refill)?;
        let file_id = self.state.open_inodes.lock().generate_file_id();
        Some(ReservedIds { inode, file_id })
    }

    async fn refill_pool(self, shard: ShardId) {
        let result = self.cluster().call_shard(&ReserveInodes { shard }).await;
        self.state.inode_reservations.finish_refill(shard, result);
    }

    /// Lowers the number of leased names and attributes that this client caches.
    pub fn limit_leases(&self, max_count: usize) {
        self.leases().limit_records(max_count);
    }

    pub async fn look_up(&self, parent: InodeId, name: Bytes) -> Result<Attributes> {
        check_name(&name)?;
        for _ in 0..MAX_LOOKUP_ATTEMPT_COUNT {
            if let Some(attributes) = self.resolve_entry(parent, &name).await? {
                self.advance_scan(parent, attributes.inode);
                return Ok(attributes);
            }
        }
        Err(FileError::StaleInode.into())
    }

    /// Returns `None` if the entry named an inode that has been deleted since.
    pub(crate) async fn resolve_entry(
        &self,
        parent: InodeId,
        name: &Bytes,
    ) -> Result<Option<Attributes>> {
        let (write_clock_time, is_open_expected) = {
            let table = self.state.open_inodes.lock();
            (table.write_clock.get_time(), table.is_open_expected())
        };
        let found = (self.state.sessions.look_up(parent, name, is_open_expected)).await?;
        let inode = found.target.inode;
        // Buffered writes could not be sampled before the request, because the inode was unknown.
        let is_unwritten = found.target.kind != FileKind::Regular || {
            let table = self.state.open_inodes.lock();
            table.write_clock.is_unchanged(&inode, write_clock_time)
        };
        let target = match found.attributes {
            Some(record) if is_unwritten => {
                self.observe_attributes(record, None);
                record
            }
            _ => match self.get_attributes(inode).await {
                Err(Error::File(FileError::StaleInode)) => return Ok(None),
                result => result?,
            },
        };
        Ok(Some(target))
    }

    pub async fn create_directory(&self, new_inode: NewInode) -> Result<Attributes> {
        self.create_inode(new_inode.into_request(FileKind::Directory)?)
            .await
    }

    /// Overrides the choice of the parent's shard, unless `shard` is full or unavailable.
    pub async fn create_directory_on(
        &self,
        new_inode: NewInode,
        shard: ShardId,
    ) -> Result<Attributes> {
        let request = CreateInode {
            inode_shard: Some(shard),
            ..new_inode.into_request(FileKind::Directory)?
        };
        self.create_inode(request).await
    }

    /// Creates a special file, or a regular file without opening it.
    pub async fn create_node(
        &self,
        new_inode: NewInode,
        kind: FileKind,
        device_number: u32,
    ) -> Result<Attributes> {
        if matches!(kind, FileKind::Directory | FileKind::Symlink) {
            return Err(FileError::InvalidArgument.into());
        }
        let request = CreateInode {
            device_number,
            ..new_inode.into_request(kind)?
        };
        self.create_inode(request).await
    }

    pub async fn create_symlink(&self, new_inode: NewInode, target: Bytes) -> Result<Attributes> {
        if target.len() > MAX_SYMLINK_BYTES {
            return Err(FileError::NameTooLong.into());
        }
        let request = CreateInode {
            symlink_target: target,
            ..new_inode.into_request(FileKind::Symlink)?
        };
        self.create_inode(request).await
    }

    pub async fn read_symlink(&self, inode: InodeId) -> Result<Bytes> {
        self.cluster().call_shard(&ReadSymlink { inode }).await
    }

    /// Commits the file's buffered writes first, so the new name never shows an incomplete file.
    pub async fn create_link(&self, request: CreateLink) -> Result<Attributes> {
        check_name(&request.name)?;
        self.commit_file(request.inode).await?;
        let created = self.state.sessions.mutate(request).await?;
        Ok(self.record_created_entry(&created))
    }

    pub async fn remove_entry(&self, removal: impl Into<Conditional<RemoveEntry>>) -> Result<()> {
        let removal = removal.into();
        check_name(&removal.request.name)?;
        (self.leases()).refresh_parent(self.state.sessions.mutate(removal).await?);
        Ok(())
    }

    /// Commits the buffered writes of the moved file or tree first, so the new name never shows an
    /// incomplete file (P2).
    pub async fn rename_entry(&self, rename: impl Into<Conditional<RenameEntry>>) -> Result<()> {
        let rename = rename.into();
        let request = &rename.request;
        check_name(&request.source_name)?;
        check_name(&request.target_name)?;
        let source = (request.source_parent, &request.source_name);
        let target = (request.target_parent, &request.target_name);
        let _turn =
            (self.state.rename_turns.find_turns(source.0)).map(|turns| turns.begin_rename());
        self.commit_entry(source).await?;
        if request.mode == RenameMode::Exchange {
            self.commit_entry(target).await?;
        }
        let (leases, mut keys) = (self.leases(), request.list_changed_keys());
        // The reply has the new times of the source's parent only.
        keys.extend((target.0 != source.0).then(|| CacheKey::for_inode(target.0)));
        let _guard = leases.begin_mutation(keys);
        if source.0 == target.0 {
            (self.state.name_predictor.lock()).record_rename(source.0, source.1, target.1);
        }
        // The renewal lets the renames that wait for the kernel's lock use their leases.
        let sessions = &self.state.sessions;
        leases.refresh_parent(sessions.mutate_with_lookups(rename, Vec::new()).await?);
        Ok(())
    }

    /// With `is_directory_unlocked`, further lookups can arrive before the commit of `request`.
    pub(crate) fn predict_lookups(
        &self,
        request: &CreateInode,
        is_directory_unlocked: bool,
    ) -> PredictedLookups {
        let (parent, name) = (request.parent, &request.name);
        let mut lookups = PredictedLookups::default();
        if name.is_empty() {
            return lookups;
        }
        let mut predictor = self.state.name_predictor.lock();
        lookups.after_creation.push((parent, name.clone()));
        if let Some(target) = predictor.predict_target(name) {
            lookups.after_creation.push((parent, target));
            lookups.after_commit.clone_from(&lookups.after_creation);
        }
        let names = predictor.record_creation(parent, name);
        // A single name follows this one on the same thread, or is far ahead in a repeated series.
        let locations = match is_directory_unlocked && names.len() > 1 {
            true => &mut lookups.during_creation,
            false => &mut lookups.after_creation,
        };
        locations.extend(names.into_iter().map(|name| (parent, name)));
        lookups
    }

    /// Leases `locations`, and then stays pending.
    pub(crate) async fn prefetch_entries<T>(&self, locations: &[Location]) -> T {
        let sessions = &self.state.sessions;
        join_all((locations.iter()).map(|(parent, name)| sessions.look_up(*parent, name, false)))
            .await;
        std::future::pending().await
    }

    async fn create_inode(&self, request: CreateInode) -> Result<Attributes> {
        let created = self.state.sessions.mutate(request).await?;
        Ok(self.record_created_entry(&created))
    }

    pub(crate) fn record_created_entry(&self, created: &CreatedEntry) -> Attributes {
        self.leases().refresh_parent(created.parent_attributes);
        self.observe_attributes(created.attributes, None)
    }

    /// Sends a query that names this mount's session with `shard`.
    pub(crate) async fn call_in_session<R: ShardRequest>(
        &self,
        shard: ShardId,
        create_request: impl Fn(SessionId) -> R,
    ) -> Result<R::Response> {
        loop {
            let session = self.state.sessions.wait_for_session(shard).await;
            match self.cluster().call_shard(&create_request(session)).await {
                Err(Error::SessionExpired { .. }) => {}
                result => return result,
            }
            tokio::time::sleep(SESSION_RETRY_INTERVAL).await;
        }
    }
}

fn check_name(name: &[u8]) -> Result<()> {
    if name.len() > MAX_NAME_BYTES {
        return Err(FileError::NameTooLong.into());
    }
    Ok(())
}
