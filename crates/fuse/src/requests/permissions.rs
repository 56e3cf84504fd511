//! Makes the kernel's permission checks use the current mode, owner and group.
//!
//! The kernel requests the attributes before a check, but ignores a reply that overlaps a write or
//! another reply, and then checks its old copy.
//!
//! Invariant: a reply with changed permissions waits until the mount has read them back from the
//! kernel. If that fails, the mount repeats the check.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use rustix::fs::Access;
use shinglefs_client::Client;
use shinglefs_protocol::acl::{Acl, AclKind};
use shinglefs_protocol::file::{Attributes, ExpectedEntry, FileKind, Permissions};
use shinglefs_protocol::{Error, FileError};

use crate::context::RequestContext;
use crate::context::credentials::Credentials;
use crate::convert::{RequestResult, to_entry_error};
use crate::inodes::aliases::Location;
use crate::inodes::permissions::KernelPermissions;
use crate::inodes::table::InodeTable;
use crate::kernel::node_calls::{LONG_LOCK_TIMEOUT, NodeCalls};

pub const STICKY_BIT: u16 = 0o1000;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);

/// Returns the lowest `fs.protected_regular` at which `uid` may not open `file` in `directory` with
/// `O_CREAT`, or `None` if it may at any level.
pub fn find_protection_level(directory: Permissions, file: Permissions, uid: u32) -> Option<u32> {
    match directory.mode {
        mode if mode & STICKY_BIT == 0 || [directory.uid, uid].contains(&file.uid) => None,
        mode if mode & 0o002 != 0 => Some(1),
        mode => (mode & 0o020 != 0).then_some(2),
    }
}

/// Returns the permissions and the access ACL of one state of the inode: that of `attributes`, or a later one.
pub async fn fetch_access_rules(
    client: &Client, mut attributes: Attributes,
) -> Result<(Permissions, Option<Acl>), Error> {
    let acl = client.get_acl(&mut attributes, AclKind::Access).await?;
    Ok((attributes.permissions(), acl))
}

pub struct PermissionChecker {
    pub client: Client,
    pub nodes: Arc<InodeTable>,
    pub calls: NodeCalls,
}

impl PermissionChecker {
    fn find_unapplied(&self, node: INodeNo) -> Option<KernelPermissions> {
        (self.nodes.access_permissions(node, |state| *state)).filter(|state| !state.is_applied)
    }

    /// Call it before a reply to `LOOKUP` or `GETATTR`.
    pub async fn update_kernel(&self, node: INodeNo, kind: FileKind, timeout: Duration) {
        let Some(state) = self.find_unapplied(node) else {
            return;
        };
        let update = async {
            let mut retry_delay = MIN_RETRY_DELAY;
            while let Some(actual) = self.calls.refresh_permissions(node, kind).await {
                (self.nodes).access_permissions(node, |state| state.record_applied(actual));
                if self.find_unapplied(node).is_none() {
                    break;
                } else if kind == FileKind::Regular {
                    self.force_update(node);
                }
                tokio::time::sleep(retry_delay).await;
                retry_delay *= 2;
            }
        };
        // A stalled write delays the callers of its file only once.
        let deadline = state.forced_time.unwrap_or_else(Instant::now) + timeout;
        let loopback = &self.calls.kernel.loopback;
        let blockage = Box::pin(loopback.wait_for_blocked_lookup(LONG_LOCK_TIMEOUT));
        tokio::select! {
            biased;
            _ = tokio::time::timeout_at(deadline.into(), Box::pin(update)) => {}
            () = blockage, if kind != FileKind::Directory => {}
        }
    }

    /// It does not wait, because the caller of the request may hold the inode's lock.
    fn force_update(&self, node: INodeNo) {
        let begin_call = |state: &mut KernelPermissions| {
            let is_first = state.forced_time.is_none();
            state.forced_time.get_or_insert_with(Instant::now);
            is_first
        };
        if self.nodes.access_permissions(node, begin_call) == Some(true) {
            let (calls, nodes) = (self.calls.clone(), self.nodes.clone());
            tokio::spawn(async move {
                calls.force_attributes(node).await;
                nodes.access_permissions(node, |state| {
                    (state.forced_time, state.forced_reply) = (None, None)
                });
            });
        }
    }

    /// Repeats the kernel's check if that may have used old permissions.
    pub async fn check_access(
        &self, requester: RequestContext, node: INodeNo, access: Access,
    ) -> RequestResult<()> {
        if self.find_unapplied(node).is_some() {
            Box::pin(self.check_current_access(&requester.read_credentials(), node, access))
                .await?;
        }
        Ok(())
    }

    /// Returns the permissions that it has checked.
    pub async fn check_current_access(
        &self, credentials: &Credentials, node: INodeNo, access: Access,
    ) -> RequestResult<Permissions> {
        let attributes = self
            .client
            .get_attributes(self.nodes.resolve_alias(node))
            .await?;
        let (permissions, acl) = fetch_access_rules(&self.client, attributes).await?;
        let may_access = match attributes.kind {
            FileKind::Directory => Credentials::may_access_directory,
            _ => Credentials::may_access,
        };
        match may_access(credentials, permissions, acl.as_ref(), access) {
            true => Ok(permissions),
            false => Err(Errno::EACCES.into()),
        }
    }

    /// Runs `send_change`, which removes, moves or replaces the entries at `locations`. The kernel has
    /// applied the rule of sticky directories to the inodes that it found there, which can change.
    pub async fn change_entries<F: Future<Output = Result<(), Error>>>(
        &self, requester: RequestContext, locations: &[Location],
        send_change: impl Fn(Vec<ExpectedEntry>) -> F,
    ) -> RequestResult<()> {
        loop {
            let mut expected_entries = Vec::new();
            for location in locations {
                let entry = self.check_sticky_entry(requester, location).await;
                expected_entries.extend(entry.map_err(to_entry_error)?);
            }
            match send_change(expected_entries).await {
                Err(Error::File(FileError::PreconditionFailed)) => {}
                result => return result.map_err(to_entry_error),
            }
        }
    }

    /// Returns `None` if `requester` may remove any inode at `location`.
    async fn check_sticky_entry(
        &self, requester: RequestContext, location: &Location,
    ) -> Result<Option<ExpectedEntry>, Error> {
        let directory = self
            .nodes
            .access_permissions(location.0, |state| state.latest);
        if directory.is_none_or(|found| found.mode & STICKY_BIT == 0 || found.uid == requester.uid)
        {
            return Ok(None);
        }
        let (parent, name) = (self.nodes.get_inode(location.0), location.1.clone());
        let target = match self.client.look_up(parent, name.clone()).await {
            Err(Error::File(FileError::NotFound)) => None,
            result => Some(result?),
        };
        if let Some(target) = target.filter(|target| target.uid != requester.uid) {
            let (credentials, permissions) = (requester.read_credentials(), target.permissions());
            // If the kernel has permitted it for this inode, the caller has the capability.
            let checked = (self.nodes).access_node(target.inode, |node| {
                (node.location, node.permissions.get_applied())
            });
            let is_checked =
                checked == Some((self.nodes.hash_location(location), Some(permissions)));
            if !(credentials.may_act_as_owner(permissions)
                || !credentials.is_complete && is_checked)
            {
                return Err(FileError::NotPermitted.into());
            }
        }
        let inode = target.map(|target| target.inode);
        Ok(Some(ExpectedEntry {
            parent,
            name,
            inode,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_permissions(mode: u16) -> Permissions {
        let (uid, gid) = (0, 0);
        Permissions { mode, uid, gid }
    }

    #[test]
    fn only_file_of_third_user_in_shared_sticky_directory_is_protected() {
        let cases = [
            (0o1777, 3),
            (0o1770, 3),
            (0o1755, 3),
            (0o777, 3),
            (0o1777, 0),
            (0o1777, 2),
        ];
        let actual = cases.map(|(mode, uid)| {
            let file = Permissions {
                uid,
                ..create_permissions(0o666)
            };
            find_protection_level(create_permissions(mode), file, 2)
        });
        assert_eq!(actual, [Some(1), Some(2), None, None, None, None]);
    }

    #[test]
    fn overtaken_report_keeps_later_permissions() {
        let ([old, new], time) = ([0o666, 0o600].map(create_permissions), Instant::now());
        let mut state = KernelPermissions::new(old);
        state.record_report(new, Some(time + MIN_RETRY_DELAY));
        state.record_report(old, Some(time));
        state.record_applied(old);
        assert_eq!((state.latest, state.get_applied()), (new, None));
    }

    #[test]
    fn permissions_are_not_applied_while_older_forced_reply_can_replace_them() {
        let ([old, new], time) = ([0o666, 0o600].map(create_permissions), Instant::now());
        let mut state = KernelPermissions::new(old);
        state.forced_time = Some(time);
        state.begin_forced_reply();
        state.record_report(new, Some(time));
        state.record_applied(new);
        assert_eq!(state.get_applied(), None);
    }
}
