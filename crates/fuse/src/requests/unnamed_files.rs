//! Names an `O_TMPFILE` without the kernel's lock of its directory, which `linkat` holds for a whole commit.
//!
//! The kernel checks no permission for this request, and learns of the name as it does of another mount's.

use bytes::Bytes;
use fuser::{Errno, INodeNo};
use rustix::fs::Access;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::CreateLink;

use crate::context::RequestContext;
use crate::convert::{RequestResult, to_entry_error};
use crate::requests::renames::Publisher;

fn is_valid_name(name: &[u8]) -> bool {
    !matches!(name, b"" | b"." | b"..") && !name.contains(&b'/') && !name.contains(&0)
}

impl Publisher {
    /// Records that `inode` has been created in `parent` with `O_TMPFILE`, and without `O_EXCL`.
    pub fn record_unnamed_file(&self, inode: InodeId, parent: INodeNo) {
        if let Some(cache) = self.nodes.find_cache(inode) {
            let directory = self.nodes.get_inode(parent);
            cache.state.lock().set_link_directory(Some(directory));
        }
    }

    /// Fails with `EOPNOTSUPP` unless `node` is such a file, and has not been named in this way before.
    pub async fn link_unnamed_file(
        &self, requester: RequestContext, node: INodeNo, name: Bytes,
    ) -> RequestResult<()> {
        let inode = InodeId(node.0);
        let cache = self.nodes.find_cache(inode).ok_or(Errno::EOPNOTSUPP)?;
        let parent = cache
            .state
            .lock()
            .get_link_directory()
            .ok_or(Errno::EOPNOTSUPP)?;
        if !is_valid_name(&name) {
            return Err(Errno::EINVAL.into());
        }
        let credentials = requester.read_credentials();
        let access = Access::WRITE_OK | Access::EXEC_OK;
        (self.permissions)
            .check_current_access(&credentials, INodeNo(parent.0), access)
            .await?;
        let file = (self.nodes).access_permissions(node, |state| state.latest);
        if !file.is_some_and(|file| credentials.may_act_as_owner(file)) {
            return Err(Errno::EACCES.into());
        }
        self.collect_stores([inode]).await?;
        let link = CreateLink {
            parent,
            name,
            inode,
        };
        (self.client.create_link(link).await).map_err(to_entry_error)?;
        cache.state.lock().set_link_directory(None);
        Ok(())
    }
}
