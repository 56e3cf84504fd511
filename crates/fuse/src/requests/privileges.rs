//! Clears the setuid and setgid bits when an unprivileged caller changes a file.

use fuser::Request;
use shinglefs_client::Client;
use shinglefs_protocol::file::{Attributes, SetAttributes, clear_privilege_bits};
use shinglefs_protocol::{Error, FileError, InodeId, Result};

pub const SETUID: u16 = 0o4000;
pub const SETGID: u16 = 0o2000;

/// A caller without `CAP_FSETID`. A request names only its primary group.
#[derive(Clone, Copy)]
pub struct UnprivilegedCaller {
    gid: Option<u32>,
}

impl UnprivilegedCaller {
    pub fn from_request(request: &Request, is_unprivileged: bool) -> Option<Self> {
        is_unprivileged.then(|| Self { gid: request.gid() })
    }

    /// Returns the mode of a file after this caller has changed it.
    pub fn get_cleared_mode(self, attributes: &Attributes) -> u16 {
        let mode = clear_privilege_bits(attributes.mode);
        if self.gid == Some(attributes.gid) {
            mode
        } else {
            mode & !SETGID
        }
    }

    /// Makes `changes` clear the bits of a file whose mode was `known_mode` when the kernel last saw it.
    async fn add_changes(
        self, client: &Client, known_mode: u16, changes: &mut SetAttributes,
    ) -> Result<()> {
        changes.is_privilege_cleared = true;
        // The shard keeps the setgid bit of a file that its group cannot execute.
        if clear_privilege_bits(known_mode) & SETGID != 0 && changes.mode.is_none() {
            let attributes = client.get_attributes(changes.inode).await?;
            changes.mode = Some(self.get_cleared_mode(&attributes))
                .filter(|mode| *mode != clear_privilege_bits(attributes.mode));
            if changes.mode.is_some() {
                // It must not undo a concurrent change of the mode.
                changes
                    .expected_permissions
                    .get_or_insert(attributes.permissions());
            }
        }
        Ok(())
    }

    pub async fn clear_bits(self, client: &Client, inode: InodeId, known_mode: u16) -> Result<()> {
        let changes = SetAttributes {
            inode,
            ..SetAttributes::default()
        };
        self.set_attributes(client, known_mode, changes)
            .await
            .map(drop)
    }

    /// Commits `requested`, and clears the bits.
    pub async fn set_attributes(
        self, client: &Client, known_mode: u16, requested: SetAttributes,
    ) -> Result<Attributes> {
        loop {
            let mut changes = requested.clone();
            self.add_changes(client, known_mode, &mut changes).await?;
            match client.set_attributes(changes).await {
                Err(Error::File(FileError::PreconditionFailed))
                    if requested.expected_permissions.is_none() => {}
                result => return result,
            }
        }
    }
}
