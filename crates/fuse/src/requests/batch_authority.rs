//! Decides what a batch may reach; see "Special attributes" in `docs/reference/security.md`.
//!
//! Invariant: each inode that a batch names is behind a descriptor that the caller holds at that time, or is an
//! entry of such a directory that the caller may search. The mount keeps no state for that. It refuses a
//! caller that it cannot inspect with `EOPNOTSUPP`, and the ordinary calls then decide.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fuser::{Errno, INodeNo};
use futures::future::join_all;
use rustix::fs::Access;
use shinglefs_protocol::InodeId;

use crate::context::RequestContext;
use crate::context::callers::{Caller, SLEEP_TIMEOUT};
use crate::context::credentials::Credentials;
use crate::convert::RequestResult;
use crate::kernel::notify::run_kernel_call;
use crate::requests::permissions::PermissionChecker;

pub struct BatchAuthority<'a> {
    permissions: &'a PermissionChecker,
    caller: Caller,
    device: (u32, u32),
    /// They are the caller's own, and not those of an overlay's mounter.
    pub credentials: Credentials,
    pub may_be_sandboxed: bool,
}

impl<'a> BatchAuthority<'a> {
    pub async fn inspect_caller(
        permissions: &'a PermissionChecker, requester: RequestContext,
    ) -> RequestResult<Self> {
        let caller = requester.caller.ok_or(Errno::EOPNOTSUPP)?;
        let device = permissions.calls.kernel.loopback.mount_point.device;
        let (credentials, may_be_sandboxed) =
            run_kernel_call(move || Ok((requester.read_credentials(), caller.may_be_sandboxed())))
                .await?;
        if !credentials.is_complete {
            return Err(Errno::EOPNOTSUPP.into());
        }
        Ok(Self {
            permissions,
            caller,
            device,
            credentials,
            may_be_sandboxed,
        })
    }

    /// Returns the number of one of the caller's descriptors of `node`. A call through an overlay has none.
    pub async fn find_descriptor(&self, node: INodeNo) -> RequestResult<Option<u32>> {
        let (caller, device) = (self.caller, self.device);
        let call = (caller.read_system_call(SLEEP_TIMEOUT).await)
            .filter(|call| matches!(call.number, libc::SYS_fgetxattr | libc::SYS_fsetxattr));
        run_kernel_call(move || {
            Ok(match call.map(|call| call.arguments[0] as u32) {
                Some(number) => {
                    (caller.find_descriptor_node(number, device) == Some(node)).then_some(number)
                }
                None => (caller.list_descriptor_nodes(device))
                    .find_map(|(number, actual)| (actual == node).then_some(number)),
            })
        })
        .await
    }

    /// Returns the caller's descriptor of the directory `node`, and the names in it that a mount may cover.
    /// An ordinary call on such a name reaches another mount, or fails with `EBUSY`.
    pub async fn inspect_directory(&self, node: INodeNo) -> RequestResult<(u32, BTreeSet<Bytes>)> {
        let number = self.find_descriptor(node).await?.ok_or(Errno::EOPNOTSUPP)?;
        match self.inspect_descriptor(number).await? {
            (actual, Some(covered_names)) if actual == node => Ok((number, covered_names)),
            _ => Err(Errno::EOPNOTSUPP.into()),
        }
    }

    async fn inspect_descriptor(
        &self, number: u32,
    ) -> RequestResult<(INodeNo, Option<BTreeSet<Bytes>>)> {
        let (caller, device) = (self.caller, self.device);
        let result = run_kernel_call(move || Ok(caller.inspect_descriptor(number, device))).await?;
        Ok(result.ok_or(Errno::EOPNOTSUPP)?)
    }

    /// Fails unless the caller has a descriptor of each of `inodes`.
    pub async fn check_descriptors(&self, mut inodes: BTreeSet<InodeId>) -> RequestResult<()> {
        let (caller, device, nodes) = (self.caller, self.device, self.permissions.nodes.clone());
        let is_complete = inodes.is_empty()
            || run_kernel_call(move || {
                Ok(caller.list_descriptor_nodes(device).any(|(_, node)| {
                    inodes.remove(&nodes.resolve_alias(node));
                    inodes.is_empty()
                }))
            })
            .await?;
        Ok(is_complete.then_some(()).ok_or(Errno::EOPNOTSUPP)?)
    }

    /// Returns those `sources` that the descriptor `token` leads to: its own inode, and its entries.
    async fn filter_by_token(
        &self, token: u64, sources: Vec<(&Bytes, InodeId)>,
    ) -> RequestResult<Vec<InodeId>> {
        let PermissionChecker { client, nodes, .. } = self.permissions;
        let number = u32::try_from(token).map_err(|_| Errno::EOPNOTSUPP)?;
        let (node, covered_names) = self.inspect_descriptor(number).await?;
        let inode = nodes.resolve_alias(node);
        if sources.iter().all(|(_, source)| *source == inode) {
            return Ok(vec![inode]);
        }
        if covered_names.is_none_or(|names| sources.iter().any(|(name, _)| names.contains(*name))) {
            return Err(Errno::EOPNOTSUPP.into());
        }
        (self
            .permissions
            .check_current_access(&self.credentials, node, Access::EXEC_OK))
        .await?;
        let lookups = sources.into_iter().map(async |(name, source)| {
            let entry = client.look_up(inode, name.clone()).await.ok()?;
            (entry.inode == source).then_some(source)
        });
        Ok(join_all(lookups).await.into_iter().flatten().collect())
    }

    /// Returns the inodes that the caller can reach among `sources`, each a name, an inode and a token.
    pub async fn filter_sources(
        &self, sources: Vec<(&Bytes, InodeId, u64)>,
    ) -> RequestResult<BTreeSet<InodeId>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (name, inode, token) in sources {
            groups.entry(token).or_default().push((name, inode));
        }
        let mut inodes = BTreeSet::new();
        for (token, sources) in groups {
            inodes.extend(self.filter_by_token(token, sources).await?);
        }
        Ok(inodes)
    }
}
