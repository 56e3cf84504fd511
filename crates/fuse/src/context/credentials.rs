//! The kernel's rules of permission, for the requests that it may have checked against old attributes.

use std::ops::Range;

use fuser::{Errno, SetAttr, TimeOrNow};
use rustix::fs::Access;
use rustix::thread::CapabilitySet;
use shinglefs_protocol::acl::{Acl, AclTag};
use shinglefs_protocol::file::Permissions;

use crate::context::RequestContext;
use crate::context::callers::Caller;
use crate::requests::privileges::{SETGID, SETUID};

pub struct Credentials {
    uid: u32,
    gids: Vec<u32>,
    capabilities: CapabilitySet,
    /// The users and groups to whose inodes `capabilities` apply.
    mapped_ids: [Vec<Range<u32>>; 2],
    /// If not, the caller may have further groups, and only root is assumed to have capabilities.
    pub is_complete: bool,
}

/// Returns the ids of this process's user namespace that the map `name` of `thread_id` contains.
fn read_mapped_ids(thread_id: i32, name: &str) -> Option<Vec<Range<u32>>> {
    let [own_map, map] = ["self".into(), thread_id.to_string()]
        .map(|process| std::fs::read_to_string(format!("/proc/{process}/{name}")).ok());
    let parse_line = |line: &str| {
        let mut numbers = line.split_whitespace().flat_map(str::parse::<u32>);
        let (first_id, count) = (numbers.nth(1)?, numbers.next()?);
        Some(first_id..first_id.saturating_add(count))
    };
    match map == own_map {
        // A kernel without user namespaces has neither file.
        true => Some(list_all_ids()),
        false => Some(map?.lines().filter_map(parse_line).collect()),
    }
}

fn list_all_ids() -> Vec<Range<u32>> {
    std::iter::once(0..u32::MAX).collect()
}

impl RequestContext {
    /// Whether the caller has `capability` in the mount's user namespace, and not only in its own.
    pub fn has_global_capability(self, capability: CapabilitySet) -> bool {
        let credentials = self.read_credentials();
        credentials.capabilities.contains(capability)
            && credentials
                .mapped_ids
                .iter()
                .all(|ids| *ids == list_all_ids())
    }

    pub fn read_credentials(self) -> Credentials {
        let mut credentials = Credentials {
            uid: self.uid,
            gids: std::iter::once(self.gid)
                .chain(self.supplementary_gid)
                .collect(),
            capabilities: CapabilitySet::empty(),
            mapped_ids: [list_all_ids(), list_all_ids()],
            is_complete: false,
        };
        // A stacked filesystem makes requests with other ids than those of its thread.
        let status = (self.caller.and_then(Caller::read_status))
            .filter(|status| (status.fuid, status.fgid) == (self.uid, self.gid));
        let inspection = status.and_then(|status| {
            let [uids, gids] = ["uid_map", "gid_map"].map(|name| read_mapped_ids(status.pid, name));
            Some((status, [uids?, gids?]))
        });
        match inspection {
            Some((status, mapped_ids)) => {
                credentials.gids.extend(status.groups);
                credentials.capabilities = CapabilitySet::from_bits_retain(status.capeff);
                credentials.mapped_ids = mapped_ids;
                credentials.is_complete = true;
            }
            _ if self.uid == 0 => credentials.capabilities = CapabilitySet::all(),
            _ => {}
        }
        credentials
    }
}

impl Credentials {
    fn has_capability(&self, capability: CapabilitySet, inode: Permissions) -> bool {
        let is_mapped =
            |(ranges, id): (&Vec<Range<u32>>, u32)| ranges.iter().any(|range| range.contains(&id));
        self.capabilities.contains(capability)
            && (self.mapped_ids.iter().zip([inode.uid, inode.gid])).all(is_mapped)
    }

    pub fn may_act_as_owner(&self, inode: Permissions) -> bool {
        self.uid == inode.uid || self.has_capability(CapabilitySet::FOWNER, inode)
    }

    pub fn may_set_setgid(&self, inode: Permissions) -> bool {
        self.gids.contains(&inode.gid) || self.has_capability(CapabilitySet::FSETID, inode)
    }

    /// Returns what `cp -a` would leave of the permissions `source`, in a new file with `default_gid`.
    pub fn limit_permissions(&self, source: Permissions, default_gid: u32) -> Permissions {
        let is_member = self.gids.contains(&source.gid);
        if self.uid == source.uid && is_member || self.has_capability(CapabilitySet::CHOWN, source)
        {
            // `chown` clears both bits, and only a later `chmod` can set them.
            let cleared_bits = match (self.may_act_as_owner(source), self.may_set_setgid(source)) {
                (true, true) => 0,
                (true, false) => SETGID,
                (false, _) => SETUID | SETGID,
            };
            return Permissions {
                mode: source.mode & !cleared_bits,
                ..source
            };
        }
        Permissions {
            mode: source.mode & !(SETUID | SETGID),
            uid: self.uid,
            gid: if is_member { source.gid } else { default_gid },
        }
    }

    /// Applies the mode and the access ACL. Unknown groups neither grant nor evade an entry.
    fn is_granted(&self, inode: Permissions, acl: Option<&Acl>, access: Access) -> bool {
        let has_access = |bits: u16| access.bits() as u16 & !bits & 0o7 == 0;
        let mask = inode.mode >> 3;
        if self.uid == inode.uid {
            return has_access(inode.mode >> 6);
        }
        // The kernel ignores an ACL whose mask is empty.
        let entries = (acl.filter(|_| mask & 0o7 != 0))
            .map_or(&[(AclTag::OwningGroup, 0o7)][..], Acl::entries);
        let (mut is_member, mut is_any_group_denied) = (false, false);
        for &(tag, bits) in entries {
            let gid = match tag {
                AclTag::User(uid) if uid == self.uid => return has_access(bits & mask),
                AclTag::OwningGroup => inode.gid,
                AclTag::Group(gid) => gid,
                _ => continue,
            };
            if self.gids.contains(&gid) && has_access(bits & mask) {
                return true;
            }
            is_member |= self.gids.contains(&gid);
            is_any_group_denied |= !has_access(bits & mask);
        }
        !is_member && has_access(inode.mode) && (self.is_complete || !is_any_group_denied)
    }

    pub fn may_access(&self, inode: Permissions, acl: Option<&Acl>, access: Access) -> bool {
        self.is_granted(inode, acl, access)
            || access == Access::READ_OK
                && self.has_capability(CapabilitySet::DAC_READ_SEARCH, inode)
            || (!access.contains(Access::EXEC_OK) || inode.mode & 0o111 != 0)
                && self.has_capability(CapabilitySet::DAC_OVERRIDE, inode)
    }

    /// Unlike for a file, a capability does not need an execute bit.
    pub fn may_access_directory(
        &self, inode: Permissions, acl: Option<&Acl>, access: Access,
    ) -> bool {
        self.is_granted(inode, acl, access)
            || !access.contains(Access::WRITE_OK)
                && self.has_capability(CapabilitySet::DAC_READ_SEARCH, inode)
            || self.has_capability(CapabilitySet::DAC_OVERRIDE, inode)
    }

    /// Adds what an unknown caller must have, because the kernel has permitted it to set `values` on an
    /// inode with the permissions `checked`.
    pub fn infer_from_approval(&mut self, checked: Permissions, values: &SetAttr) {
        if self.is_complete {
            return;
        }
        let is_setgid = values.mode.is_some_and(|mode| mode.bits() & SETGID != 0);
        self.gids
            .extend(values.gid.or(is_setgid.then_some(checked.gid)));
        match self.check_change(checked, None, values, true) {
            Ok(()) => {}
            Err(Errno::EACCES) => self.gids.push(checked.gid),
            Err(_) => {
                self.capabilities = CapabilitySet::FOWNER | CapabilitySet::CHOWN;
                self.mapped_ids = [checked.uid, checked.gid]
                    .map(|id| std::iter::once(id..id.saturating_add(1)).collect());
            }
        }
    }

    /// Checks a `SETATTR`. A truncation that `has_handle` was permitted at the open.
    pub fn check_change(
        &self, inode: Permissions, acl: Option<&Acl>, values: &SetAttr, has_handle: bool,
    ) -> Result<(), Errno> {
        let is_own_change = self.uid == inode.uid
            && values.uid.is_none_or(|uid| uid == inode.uid)
            && (values.gid).is_none_or(|gid| gid == inode.gid || self.gids.contains(&gid));
        let (is_write_required, is_owner_required) = match (values.size, values.atime, values.mtime)
        {
            (Some(_), ..) => (!has_handle, false),
            (_, Some(TimeOrNow::Now), Some(TimeOrNow::Now)) => {
                (!self.may_act_as_owner(inode), false)
            }
            (_, access_time, modification_time) => {
                (false, access_time.or(modification_time).is_some())
            }
        };
        if values.uid.or(values.gid).is_some()
            && !is_own_change
            && !self.has_capability(CapabilitySet::CHOWN, inode)
            || (is_owner_required || values.mode.is_some()) && !self.may_act_as_owner(inode)
        {
            Err(Errno::EPERM)
        } else if is_write_required && !self.may_access(inode, acl, Access::WRITE_OK) {
            Err(Errno::EACCES)
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_credentials(uid: u32) -> Credentials {
        let (gid, caller) = (uid, None);
        RequestContext {
            uid,
            gid,
            supplementary_gid: None,
            caller,
        }
        .read_credentials()
    }

    #[test]
    fn unknown_groups_neither_grant_nor_evade_group_bits() {
        let actual = [(0o640, 7), (0o640, 8), (0o604, 8), (0o644, 8)].map(|(mode, gid)| {
            create_credentials(7).may_access(
                Permissions { mode, uid: 1, gid },
                None,
                Access::READ_OK,
            )
        });
        assert_eq!(actual, [true, false, false, true]);
    }

    #[test]
    fn first_matching_class_of_an_acl_decides_within_the_mask() {
        use AclTag::{Group, Mask, Other, Owner, OwningGroup, User};
        let tags = [
            Owner,
            User(2),
            User(3),
            OwningGroup,
            Group(2),
            Group(4),
            Group(5),
            Mask,
            Other,
        ];
        let acl = Acl::new(tags.into_iter().zip([6, 0, 7, 6, 6, 4, 0, 6, 4]).collect()).unwrap();
        let inode = Permissions {
            mode: 0o664,
            uid: 1,
            gid: 1,
        };
        let get_bits = |uid, is_complete| {
            let credentials = Credentials {
                is_complete,
                ..create_credentials(uid)
            };
            let accesses = [Access::READ_OK, Access::WRITE_OK, Access::EXEC_OK].into_iter();
            let granted =
                accesses.filter(|&access| credentials.may_access(inode, Some(&acl), access));
            granted.collect::<Access>().bits()
        };
        assert_eq!(
            [2, 3, 4, 5, 6].map(|uid| get_bits(uid, true)),
            [0, 6, 4, 0, 4]
        );
        assert_eq!(get_bits(6, false), 0);
    }

    #[test]
    fn capability_applies_only_to_mapped_ids() {
        let mut credentials = create_credentials(0);
        credentials.mapped_ids = [(); 2].map(|()| vec![5..6, 100..200]);
        let actual = [(100, 5), (100, 6), (200, 5)]
            .map(|(uid, gid)| credentials.may_act_as_owner(Permissions { mode: 0, uid, gid }));
        assert_eq!(actual, [true, false, false]);
    }
}
