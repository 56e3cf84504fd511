//! Which permissions the kernel has of one inode.

use std::time::Instant;

use shinglefs_protocol::file::Permissions;

/// What the kernel knows of one node's permissions.
#[derive(Clone, Copy)]
pub struct KernelPermissions {
    /// Those of the reply to the latest request.
    pub latest: Permissions,
    pub request_time: Option<Instant>,
    pub is_applied: bool,
    /// The start of the `SETATTR` that is waiting for the inode's lock to apply them.
    pub forced_time: Option<Instant>,
    /// Those of its reply, which the kernel applies whenever the calling thread next runs.
    pub forced_reply: Option<Permissions>,
}

impl KernelPermissions {
    pub fn new(latest: Permissions) -> Self {
        Self {
            latest,
            request_time: None,
            is_applied: true,
            forced_time: None,
            forced_reply: None,
        }
    }

    /// For a node of which a predecessor may have reported other permissions.
    pub fn new_unapplied(latest: Permissions) -> Self {
        Self {
            is_applied: false,
            ..Self::new(latest)
        }
    }

    /// Returns whether no reply to a later request has overtaken this one.
    pub fn record_report(
        &mut self, permissions: Permissions, request_time: Option<Instant>,
    ) -> bool {
        self.is_applied &= self.latest == permissions;
        let is_latest = request_time >= self.request_time;
        if is_latest {
            (self.latest, self.request_time) = (permissions, request_time);
        }
        is_latest
    }

    /// Records that the kernel has `permissions`.
    pub fn record_applied(&mut self, permissions: Permissions) {
        self.is_applied |= self.latest == permissions
            && self.forced_reply.is_none_or(|reply| reply == permissions);
    }

    /// Returns the permissions for the reply to the mount's own `SETATTR`.
    pub fn begin_forced_reply(&mut self) -> Permissions {
        self.forced_reply = self.forced_time.map(|_| self.latest);
        self.latest
    }

    /// Returns `None` if the kernel may have older permissions than the latest.
    pub fn get_applied(&self) -> Option<Permissions> {
        self.is_applied.then_some(self.latest)
    }
}
