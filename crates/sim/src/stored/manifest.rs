//! Describes every path of a filesystem in one line.

use shinglefs_client::Client;
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::{InodeId, Result};
use twox_hash::XxHash3_64;

use crate::files::{list_directory, read_file};

/// Returns sorted lines. They omit the values that a rename changes.
pub async fn create_manifest(client: Client) -> Result<Vec<String>> {
    let mut lines = Vec::new();
    let mut directories = vec![(String::new(), InodeId::ROOT)];
    while let Some((prefix, parent)) = directories.pop() {
        for entry in list_directory(&client, parent).await? {
            let path = format!("{prefix}/{}", entry.name.escape_ascii());
            let attributes = client.look_up(parent, entry.name.clone()).await?;
            let inode = attributes.inode;
            let mut line = format!(
                "{path} {:?} inode={:#x} mode={:o} uid={} gid={} link_count={}",
                attributes.kind,
                inode.0,
                attributes.mode,
                attributes.uid,
                attributes.gid,
                attributes.link_count
            );
            match attributes.kind {
                FileKind::Directory => directories.push((path, inode)),
                FileKind::Regular => {
                    let content = read_file(&client, &(parent, entry.name)).await?;
                    let time = attributes.modification_time;
                    line += &format!(
                        " size_bytes={} allocated_bytes={} mtime={}.{:09} xxh3={:016x}",
                        attributes.size_bytes,
                        attributes.allocated_bytes,
                        time.seconds,
                        time.nanoseconds,
                        XxHash3_64::oneshot(&content)
                    );
                }
                FileKind::Symlink => {
                    line += &format!(
                        " target={}",
                        client.read_symlink(inode).await?.escape_ascii()
                    );
                }
                _ => line += &format!(" device_number={}", attributes.device_number),
            }
            for (name, value) in client.get_xattrs(inode).await? {
                line += &format!(" {}={}", name.escape_ascii(), value.escape_ascii());
            }
            lines.push(line);
        }
    }
    lines.sort();
    Ok(lines)
}
