//! Lets another process make the mount commit, which `syncfs` cannot on most kernels.

use std::path::Path;
use std::time::Duration;

use fuser::{Errno, INodeNo};

use crate::context::RequestContext;
use crate::context::callers::Caller;
use crate::convert::RequestResult;
use crate::mount::services::Services;

/// The query of this attribute takes no lock in the kernel, and needs no permission check.
pub const COMMIT_XATTR: &str = "system.shinglefs.commit";
pub const COMMIT_TIMEOUT: Duration = Duration::from_secs(20);

/// Blocks until the mount at `path` has committed all earlier writes and stores. Fails with `ETIMEDOUT`
/// after [`COMMIT_TIMEOUT`], and with the error of any dropped write that no call has reported.
pub fn request_commit(path: &Path) -> rustix::io::Result<()> {
    rustix::fs::getxattr(path, COMMIT_XATTR, &mut [0_u8; 0]).map(drop)
}

/// Answers that request.
pub async fn commit_all_files(services: &Services) -> RequestResult<()> {
    let commit = async {
        let files = services.publisher.list_mapped_files();
        let collection_result = services.publisher.collect_stores(files).await;
        services.client.flush_all().await?;
        collection_result
    };
    let result = tokio::time::timeout(COMMIT_TIMEOUT, Box::pin(commit)).await;
    result.map_err(|_| Errno::ETIMEDOUT)?
}

/// Call it before the reply to a `STATFS`. After a successful one, umount(8) takes the type for `fuse` and
/// runs no helper. So that of `umount` commits, or else fails and leaves the decision to the helper.
pub async fn prepare_unmount(
    services: &Services, node: INodeNo, context: RequestContext,
) -> RequestResult<()> {
    if node != INodeNo::ROOT || !context.caller.is_some_and(Caller::is_umount) {
        return Ok(());
    }
    // A commit would report those files, which it does only once.
    if services.client.count_incomplete_files() > 0 {
        return Err(Errno::EIO.into());
    }
    commit_all_files(services).await
}
