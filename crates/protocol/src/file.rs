//! Inodes, directory entries, and the requests that read and change them.
//!
//! The kernel of the mount's host checks permissions; a shard checks structure and limits, and that what
//! the host has checked still holds.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::acl::{AclChange, AclDigest};
use crate::credit::{Account, Balance, Credit};
use crate::lease::{CacheKey, LeaseHolder, Leased};
use crate::quota::QUOTA_EXEMPT_UID;
use crate::segment::{Extent, Lifetime, SegmentLayout, SegmentLease};
use crate::session::TermTime;
use crate::{FileError, InodeId, SessionId, ShardId, define_mutations, define_queries};

pub const MAX_NAME_BYTES: usize = 255;
pub const MAX_SYMLINK_BYTES: usize = 4095;
pub const MAX_FILE_SIZE_BYTES: u64 = 1 << 50;
pub const MAX_LINK_COUNT: u32 = 65_000;
/// The limit on the names and values of all extended attributes of one inode together.
pub const MAX_XATTR_BYTES: usize = 64 * 1024;
/// The most extents in one commit or one page.
pub const MAX_EXTENT_COUNT: usize = 8192;
/// Overrides the lifetime that the shard infers: `short` or `long`. New directories inherit it.
pub const LIFETIME_XATTR: &[u8] = b"user.shinglefs.lifetime";
/// A mount answers this unlisted attribute of any inode with its cluster's id, as `ClusterId` displays it.
pub const CLUSTER_XATTR: &str = "system.shinglefs.cluster";

/// Wall time relative to the Unix epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp {
    pub seconds: i64,
    pub nanoseconds: u32,
}

impl Timestamp {
    /// Clamps to the years 1677 to 2262.
    pub fn to_nanoseconds(self) -> i64 {
        (self.seconds.saturating_mul(1_000_000_000))
            .saturating_add((self.nanoseconds % 1_000_000_000).into())
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        let total_nanoseconds = match time.duration_since(UNIX_EPOCH) {
            Ok(duration) => duration.as_nanos() as i128,
            Err(error) => -(error.duration().as_nanos() as i128),
        };
        Self {
            seconds: total_nanoseconds.div_euclid(1_000_000_000) as i64,
            nanoseconds: total_nanoseconds.rem_euclid(1_000_000_000) as u32,
        }
    }
}

impl From<Timestamp> for SystemTime {
    fn from(time: Timestamp) -> Self {
        let seconds = Duration::from_secs(time.seconds.unsigned_abs());
        let whole = if time.seconds < 0 {
            UNIX_EPOCH - seconds
        } else {
            UNIX_EPOCH + seconds
        };
        whole + Duration::from_nanos(u64::from(time.nanoseconds % 1_000_000_000))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileKind {
    Regular,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharacterDevice,
    BlockDevice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub inode: InodeId,
    pub kind: FileKind,
    /// [`Self::get_mode_bits`], and [`crate::seal::SEALED_BIT`].
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub link_count: u32,
    pub device_number: u32,
    pub size_bytes: u64,
    /// Bytes that extents cover, or that `fallocate` has reserved.
    pub allocated_bytes: u64,
    pub access_time: Timestamp,
    pub modification_time: Timestamp,
    pub change_time: Timestamp,
    /// Increases by one with each committed update, truncation or hole. Relocation keeps it.
    pub data_version: u64,
    /// `None` if the inode has no ACL.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acl_digest: Option<AclDigest>,
}

impl Attributes {
    /// Whether the lease of a lookup covers them. Another link could change a file without a recall.
    pub fn is_leased_with_entry(&self) -> bool {
        self.kind == FileKind::Directory || self.link_count == 1
    }

    /// Root stands in for the owner [`QUOTA_EXEMPT_UID`], whose inodes the kernel refuses to change or remove.
    pub fn permissions(&self) -> Permissions {
        let (mode, Self { uid, gid, .. }) = (self.get_mode_bits(), *self);
        let uid = if uid == QUOTA_EXEMPT_UID { 0 } else { uid };
        Permissions { mode, uid, gid }
    }
}

/// The attributes that decide who may use an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permissions {
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
}

/// What a directory entry names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryTarget {
    pub inode: InodeId,
    pub kind: FileKind,
}

/// Resolves one name. Its lease also covers [`Attributes::is_leased_with_entry`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookUp {
    pub holder: LeaseHolder,
    pub parent: InodeId,
    pub name: Bytes,
    /// Asks for [`LookUpResponse::page`]. The handle sequence is used as that of `CreateInode` is.
    pub handle: Option<(SessionId, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookUpResponse {
    /// `None` if the name is absent.
    pub target: Option<EntryTarget>,
    /// `None` if the inode is on another shard.
    pub attributes: Option<Attributes>,
    /// For a small regular file, the response of `OpenFile`. The handle is registered.
    pub page: Option<ExtentPage>,
}

/// Only the attributes of a directory are leased.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAttributes {
    pub holder: LeaseHolder,
    pub inode: InodeId,
}

/// Returns the attributes of each of `inodes`, or `None` for a deleted one. It takes no lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetBatchAttributes {
    pub shard: ShardId,
    pub inodes: Vec<InodeId>,
}

/// Returns the first page of [`ReadDirectory`], which is leased if it is also the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDirectory {
    pub holder: LeaseHolder,
    pub directory: InodeId,
}

/// Lists entries in cookie order. An entry's cookie is stable, is at least 3 and is below 2^63.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDirectory {
    pub directory: InodeId,
    pub after_cookie: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub cookie: u64,
    pub name: Bytes,
    pub target: EntryTarget,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryPage {
    pub parent: InodeId,
    pub entries: Vec<DirectoryEntry>,
    pub is_last: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSymlink {
    pub inode: InodeId,
}

/// Registers a handle (see `KeepAlive`) and returns the first extents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenFile {
    pub session: SessionId,
    pub handle_sequence: u64,
    pub inode: InodeId,
}

/// Returns the extents that end after `offset`, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetExtents {
    pub inode: InodeId,
    pub offset: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExtentPage {
    pub attributes: Attributes,
    pub lifetime: Lifetime,
    pub extents: Vec<Extent>,
    /// The layout of each segment that `extents` refer to.
    pub layouts: Vec<SegmentLayout>,
    /// The page describes the file up to this offset; `u64::MAX` if no extent follows.
    pub end_offset: u64,
    /// The part of `Attributes::allocated_bytes` that `fallocate` has reserved.
    pub reserved_bytes: u64,
}

/// Creates an inode of any kind. Fails with `AlreadyExists` if the name exists.
///
/// An empty name with a `handle_sequence` creates a regular file with no link (`O_TMPFILE`).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateInode {
    pub parent: InodeId,
    pub name: Bytes,
    pub kind: FileKind,
    pub mode: u16,
    pub uid: u32,
    /// A parent with the setgid bit overrides it.
    pub gid: u32,
    pub device_number: u32,
    pub symlink_target: Bytes,
    /// Registers a handle on the new file, as `OpenFile` does. The client does not know the inode
    /// id yet, so it keeps the `handle_sequence` of its keep-alives below this until the reply.
    pub handle_sequence: Option<u64>,
    /// The shard of the inode. If a request has none, the leader chooses. In a log entry, `None` is
    /// the parent's shard.
    pub inode_shard: Option<ShardId>,
    /// If set, the inode inherits the default ACL of `parent`, or else its mode loses these bits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub umask: Option<u16>,
}

/// The inode that a new entry names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreatedEntry {
    pub attributes: Attributes,
    pub lifetime: Lifetime,
    pub parent_attributes: Attributes,
    /// Only the recorded results of the rules before `V7` have it.
    #[serde(default)]
    pub allowed_bytes: Option<u64>,
}

/// Creates a file with its credit and range leases. It is sent inside [`crate::lookups::WithLookups`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateLeasedFile {
    pub request: CreateInode,
    /// That of the account which the file probably has.
    pub balance: Option<(Account, Balance)>,
    /// The sender's sessions. The one on the file's shard receives the range leases of the whole file.
    pub writer_sessions: Vec<SessionId>,
    /// The file's id, from [`ReserveInodes`]. The request fails with `PreconditionFailed` if the file belongs
    /// on another shard.
    pub reserved_inode: Option<InodeId>,
}

/// The number of consecutive ids that one [`ReserveInodes`] takes.
pub const RESERVED_INODE_COUNT: u64 = 64;

/// Returns the first of the ids that only the caller will use. Unused ids occupy nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReserveInodes {
    pub shard: ShardId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreatedFile {
    pub entry: CreatedEntry,
    /// `None` if the file is on another shard than its directory.
    pub credit: Option<Credit>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateLink {
    pub parent: InodeId,
    pub name: Bytes,
    pub inode: InodeId,
}

/// `unlink` or `rmdir`. Returns the attributes of `parent`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveEntry {
    pub parent: InodeId,
    pub name: Bytes,
    pub is_directory: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RenameMode {
    Replace,
    NoReplace,
    Exchange,
}

/// Returns the attributes of `source_parent`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenameEntry {
    pub source_parent: InodeId,
    pub source_name: Bytes,
    pub target_parent: InodeId,
    pub target_name: Bytes,
    pub mode: RenameMode,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpectedEntry {
    pub parent: InodeId,
    pub name: Bytes,
    /// `None` if the name is absent.
    pub inode: Option<InodeId>,
}

/// Fails with `PreconditionFailed` if `request` would remove, move or replace another inode than
/// `expected_entries` has for that name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conditional<M> {
    pub request: M,
    pub expected_entries: Vec<ExpectedEntry>,
}

impl<M> From<M> for Conditional<M> {
    fn from(request: M) -> Self {
        Self {
            request,
            expected_entries: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SetAttributes {
    pub inode: InodeId,
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size_bytes: Option<u64>,
    pub access_time: Option<Timestamp>,
    pub modification_time: Option<Timestamp>,
    /// Applies [`clear_privilege_bits`] to the current mode, unless `mode` is set.
    pub is_privilege_cleared: bool,
    /// If set, the change fails with `NotPermitted` unless this user owns the inode. Only the logs of
    /// earlier releases have it.
    #[serde(default)]
    pub required_owner: Option<u32>,
    /// If set, the change fails with `PreconditionFailed` unless the inode has them.
    #[serde(default)]
    pub expected_permissions: Option<Permissions>,
    /// Whether `modification_time` is the time of the call, as with `UTIME_NOW`.
    #[serde(default)]
    pub is_time_current: bool,
    /// Applied after `mode`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acls: Option<AclChange>,
}

/// Returns `mode` without the bits that a write or a change of owner clears.
pub fn clear_privilege_bits(mode: u16) -> u16 {
    const SETUID: u16 = 0o4000;
    const SETGID: u16 = 0o2000;
    const GROUP_EXECUTE: u16 = 0o0010;
    if mode & GROUP_EXECUTE == 0 {
        mode & !SETUID
    } else {
        mode & !(SETUID | SETGID)
    }
}

/// The effect of `fallocate` on a byte range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeRange {
    pub inode: InodeId,
    pub offset: u64,
    pub length_bytes: u64,
    pub is_hole_punched: bool,
    /// Whether the size rises to at least the end of the range.
    pub is_size_extended: bool,
    /// Applies [`clear_privilege_bits`] to the current mode.
    #[serde(default)]
    pub is_privilege_cleared: bool,
    /// Whether the holes of the range are reserved afterwards. The sender has credit for them.
    #[serde(default)]
    pub is_reserved: bool,
}

/// Durable bytes of one file. The *legacy* fields only occur in the logs of the rules before `V7`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FileUpdate {
    pub inode: InodeId,
    /// Applied in order, so a later extent overwrites an earlier one.
    pub extents: Vec<Extent>,
    /// Whether each `file_offset` is relative to the file's size before this update.
    pub is_append: bool,
    pub modification_time: Timestamp,
    /// Whether this update, and the commit's later ones of the inode, fail if an extent would replace data.
    #[serde(default)]
    pub is_exclusive: bool,
    /// Unless all of these hold, the same updates fail.
    #[serde(default)]
    pub preconditions: Vec<Precondition>,
    /// Applies [`clear_privilege_bits`] to the current mode.
    #[serde(default)]
    pub is_privilege_cleared: bool,
    /// The time of the mount's last change, for [`compute_change_time`]. If `None`, the leader's time is used.
    #[serde(default)]
    pub change_time: Option<Timestamp>,
    /// Whether `modification_time` is the time of a write, and so yields to that of a later change.
    #[serde(default)]
    pub is_time_implicit: bool,
    /// Legacy.
    #[serde(default)]
    pub write_times: Vec<(std::ops::Range<u64>, Timestamp)>,
    /// Legacy: the file has at least this size afterwards.
    #[serde(default)]
    pub min_size_bytes: u64,
    /// For mapped pages, which have `preconditions`: a superset of the bytes that differ from their bases.
    #[serde(default)]
    pub stored_ranges: Vec<StoredRange>,
    /// Legacy.
    #[serde(default)]
    pub write_age: Option<Duration>,
    /// Whether another mount has set the modification time explicitly after the writes.
    #[serde(default)]
    pub is_time_superseded: bool,
    /// Legacy.
    #[serde(default)]
    pub local_versions: Vec<std::ops::Range<u64>>,
    /// Legacy.
    #[serde(default)]
    pub send_times: Vec<TermTime>,
    /// Legacy.
    #[serde(default)]
    pub min_write_time: Option<TermTime>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRange {
    pub range: std::ops::Range<u64>,
    /// Legacy.
    pub max_gap_bytes: u64,
}

/// Whether a file's `modification_time` stems from a change after the write at `write_time`. A time in
/// the future was set explicitly, and proves no order.
pub fn is_modified_later(
    modification_time: Timestamp,
    write_time: Timestamp,
    now: Timestamp,
) -> bool {
    write_time < modification_time && modification_time <= now
}

/// Returns the change time of a file with `old_time` after a buffered change at `time`. The mount reports
/// it before the commit, and the shard afterwards. It differs from `old_time` also if the mount's clock is behind.
pub fn compute_change_time(old_time: Timestamp, time: Timestamp) -> Timestamp {
    if time >= old_time {
        return time;
    }
    (SystemTime::from(old_time) + Duration::from_nanos(1)).into()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Precondition {
    DataVersion(u64),
    /// `range` lies inside the file, and [`crate::segment::hash_extents`] returns `hash` for it.
    Extents {
        range: std::ops::Range<u64>,
        hash: u64,
    },
    /// Legacy: it marks writes, as opposed to mapped pages, and always holds.
    RangesUnchanged(u64),
}

/// Applies updates in order. Returns each update's resulting attributes, or why it was dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitWrites {
    pub shard: ShardId,
    pub leases: Vec<SegmentLease>,
    pub updates: Vec<FileUpdate>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetXattrs {
    pub inode: InodeId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum XattrPrecondition {
    None,
    Absent,
    Present,
}

/// Setting it on an `O_TMPFILE` gives that file the value as its name. No shard stores it.
pub const LINK_XATTR: &str = "system.shinglefs.link";

/// Whether [`SetXattr`] accepts `name`. ACLs change through [`SetAttributes`]. Security labels are not
/// stored, so the kernel's queries for them need no RPC.
pub fn is_xattr_supported(name: &[u8]) -> bool {
    name.starts_with(b"user.") || name.starts_with(b"trusted.")
}

/// Sets an extended attribute, or removes it if `value` is `None`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetXattr {
    pub inode: InodeId,
    pub name: Bytes,
    pub value: Option<Bytes>,
    pub precondition: XattrPrecondition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    Exclusive,
    Unlocked,
}

/// An advisory lock. `flock` locks and `fcntl` locks never conflict with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileLock {
    pub is_flock: bool,
    /// Unique within a session.
    pub owner: u64,
    pub pid: u32,
    pub mode: LockMode,
    pub first_offset: u64,
    pub last_offset: u64,
}

impl FileLock {
    /// Returns a lock on all offsets, with a `pid` of 0.
    pub const fn for_whole_file(is_flock: bool, owner: u64, mode: LockMode) -> Self {
        Self {
            is_flock,
            owner,
            pid: 0,
            mode,
            first_offset: 0,
            last_offset: u64::MAX,
        }
    }
}

/// Takes, changes or releases a lock, or fails with `LockConflict`. Locks are replicated state,
/// and end with their session. Returns the attributes of the inode, if it exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetLock {
    pub inode: InodeId,
    pub lock: FileLock,
}

/// How a [`FindLockConflict`] waits, for up to half a second, for the conflict to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockWait {
    /// Waits only while the holder has an [`AnnounceClose`], but for as long as that lasts.
    None,
    Unqueued,
    /// Also conflicts with earlier queued requests that can be granted. The request keeps its
    /// position while it is repeated, until its [`SetLock`] succeeds.
    Queued,
}

/// The kernel reports the last close of a handle only after `close` has returned. Until then, a
/// conflict with the locks of `session` is not final. The leader keeps this as soft state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceClose {
    pub session: SessionId,
    pub inode: InodeId,
    pub file_id: u64,
    /// `false` withdraws the announcement.
    pub is_closing: bool,
}

/// Returns a lock that conflicts with `lock`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindLockConflict {
    pub session: SessionId,
    pub inode: InodeId,
    pub lock: FileLock,
    pub wait: LockWait,
}

define_queries! {
    410: LookUp => Leased<LookUpResponse>, Client, |request| request.parent.shard(), IS_POINT_READ;
    411: GetAttributes => Leased<Attributes>, Client, |request| request.inode.shard(), IS_POINT_READ;
    412: ReadDirectory => DirectoryPage, Client, |request| request.directory.shard();
    413: ReadSymlink => Bytes, Client, |request| request.inode.shard(), IS_POINT_READ;
    414: OpenFile => ExtentPage, Client, |request| request.inode.shard(), IS_POINT_READ;
    415: GetExtents => ExtentPage, Client, |request| request.inode.shard();
    416: GetXattrs => Vec<(Bytes, Bytes)>, Client, |request| request.inode.shard(), IS_POINT_READ;
    417: FindLockConflict => Option<FileLock>, Client, |request| request.inode.shard();
    427: AnnounceClose => (), Client, |request| request.inode.shard();
    428: ReserveInodes => InodeId, Client, |request| request.shard;
    450: GetBatchAttributes => Vec<Option<Attributes>>, Client, |request| request.shard;
    418: ListDirectory => Leased<DirectoryPage>, Client, |request| request.directory.shard();
}

define_mutations! {
    429: CreateLeasedFile => CreatedFile, Client, |file| file.request.parent.shard(),
        CacheKey::list_for_change(file.request.parent, &file.request.name);
    430: CreateInode => CreatedEntry, Client, |request| request.parent.shard(),
        CacheKey::list_for_change(request.parent, &request.name);
    431: CreateLink => CreatedEntry, Client, |request| request.parent.shard(),
        [CacheKey::list_for_change(request.parent, &request.name), vec![CacheKey::for_inode(request.inode)]].concat();
    432: RemoveEntry => Attributes, Client, |request| request.parent.shard(),
        CacheKey::list_for_change(request.parent, &request.name);
    433: RenameEntry => Attributes, Client, |request| request.source_parent.shard(),
        [
            CacheKey::list_for_change(request.source_parent, &request.source_name),
            CacheKey::list_for_change(request.target_parent, &request.target_name),
        ].concat();
    434: SetAttributes => Attributes, Client, |request| request.inode.shard(),
        vec![CacheKey::for_inode(request.inode)];
    435: ChangeRange => Attributes, Client, |request| request.inode.shard(),
        vec![CacheKey::for_inode(request.inode)];
    436: CommitWrites => Vec<Result<Attributes, FileError>>, Client, |request| request.shard,
        request.updates.iter().map(|update| CacheKey::for_inode(update.inode)).collect();
    437: SetXattr => (), Client, |request| request.inode.shard(),
        vec![CacheKey::for_inode(request.inode)];
    438: SetLock => Option<Attributes>, Client, |request| request.inode.shard();
    444: Conditional<RemoveEntry> => Attributes, Client, |removal| removal.request.shard(),
        removal.request.list_changed_keys();
    445: Conditional<RenameEntry> => Attributes, Client, |rename| rename.request.shard(),
        rename.request.list_changed_keys();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn setgid_is_cleared_only_if_group_can_execute() {
        let actual = [0o6755, 0o6644, 0o2644, 0o1755].map(clear_privilege_bits);
        assert_eq!(actual, [0o755, 0o2644, 0o2644, 0o1755]);
    }

    #[test]
    fn timestamp_round_trips_time_before_epoch() {
        let time = UNIX_EPOCH - Duration::from_millis(1500);
        let timestamp = Timestamp::from(time);
        assert_eq!(
            timestamp,
            Timestamp {
                seconds: -2,
                nanoseconds: 500_000_000
            }
        );
        assert_eq!(SystemTime::from(timestamp), time);
    }
}
