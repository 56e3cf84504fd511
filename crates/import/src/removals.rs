//! Removes what the directory of an incremental archive no longer has.

use std::collections::HashMap;

use anyhow::bail;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use shinglefs_client::Client;
use shinglefs_protocol::file::{DirectoryEntry, FileKind, RemoveEntry};
use shinglefs_protocol::file::{SetXattr, XattrPrecondition, is_xattr_supported};
use shinglefs_protocol::{InodeId, Result};

const CONCURRENT_REMOVAL_COUNT: usize = 64;

/// Whether each name of a directory is that of a subdirectory.
pub(crate) type KeptNames = HashMap<Bytes, bool>;

pub(crate) fn parse_dumpdir(dumpdir: &Bytes) -> anyhow::Result<KeptNames> {
    let records = dumpdir
        .split(|&byte| byte == 0)
        .filter_map(<[u8]>::split_first);
    let parse_record = |(&code, name)| match code {
        b'Y' | b'N' | b'D' => Ok((dumpdir.slice_ref(name), code == b'D')),
        _ => bail!(
            "GNU.dumpdir has the code {:?}, expected Y, N or D; renames are not supported",
            code as char
        ),
    };
    records.map(parse_record).collect()
}

/// Removes each entry of `parent` that `kept_names` lacks or has with the other kind, and its tree.
pub(crate) fn remove_other_entries(
    client: Client,
    parent: InodeId,
    kept_names: KeptNames,
) -> BoxFuture<'static, Result<()>> {
    let removal = async move {
        let mut cookie = Some(0);
        while let Some(after_cookie) = cookie {
            let page = client.read_directory(parent, after_cookie).await?;
            cookie = page
                .entries
                .last()
                .filter(|_| !page.is_last)
                .map(|entry| entry.cookie);
            let removals =
                page.entries
                    .into_iter()
                    .filter_map(|DirectoryEntry { name, target, .. }| {
                        let (client, is_directory) =
                            (client.clone(), target.kind == FileKind::Directory);
                        (kept_names.get(&name) != Some(&is_directory)).then_some(async move {
                            if is_directory {
                                let removal = remove_other_entries(
                                    client.clone(),
                                    target.inode,
                                    KeptNames::new(),
                                );
                                tokio::spawn(removal)
                                    .await
                                    .expect("the task does not panic")?;
                            }
                            client
                                .remove_entry(RemoveEntry {
                                    parent,
                                    name,
                                    is_directory,
                                })
                                .await
                        })
                    });
            let removals =
                stream::iter(Vec::from_iter(removals)).buffer_unordered(CONCURRENT_REMOVAL_COUNT);
            removals.try_collect::<()>().await?;
        }
        Ok(())
    };
    removal.boxed()
}

/// Removes the extended attributes of `directory` that `kept_xattrs` lacks or has with another value.
/// The old and the new values together may exceed the limit of an inode.
pub(crate) async fn remove_other_xattrs(
    client: &Client,
    directory: InodeId,
    kept_xattrs: &[(Bytes, Bytes)],
) -> shinglefs_protocol::Result<()> {
    for xattr in client.get_xattrs(directory).await? {
        if is_xattr_supported(&xattr.0) && !kept_xattrs.contains(&xattr) {
            let request = SetXattr {
                inode: directory,
                name: xattr.0,
                value: None,
                precondition: XattrPrecondition::None,
            };
            client.set_xattr(request).await?;
        }
    }
    Ok(())
}
