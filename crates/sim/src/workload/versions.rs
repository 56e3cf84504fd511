//! Files that are cloned, changed and removed independently, while the cleaner moves their shared bytes.

use rand::Rng;
use shinglefs_client::{Access, WritePosition};
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use tokio::time::sleep;

use super::Application;
use crate::files::{
    Path, clone_file, create_path, describe_inode, find_inode, generate_content, read_file,
    remove_path, verify_credit, write_file,
};

const STEP_COUNT: usize = 8;
const MAX_FILE_BYTES: usize = 24 << 10;

/// Only one task uses its name, so its content is exact until a call fails.
type Version = (Path, Vec<u8>);

impl Application {
    pub(super) async fn run_versions(&mut self) -> Result<()> {
        let mut versions = Vec::new();
        let result = self.change_versions(&mut versions).await;
        for (path, _) in &versions {
            match remove_path(&self.client, path, false).await {
                Err(Error::File(FileError::NotFound)) if result.is_err() => {}
                removal => removal?,
            }
        }
        result
    }

    async fn change_versions(&mut self, versions: &mut Vec<Version>) -> Result<()> {
        let (client, path) = (self.client.clone(), self.generate_path("version"));
        let content = generate_content(self.generate_id(), self.generate_length(MAX_FILE_BYTES));
        versions.push((path.clone(), content.clone()));
        write_file(&client, &path, &content).await?;
        for _ in 0..STEP_COUNT {
            let index = self.generator.random_range(0..versions.len());
            let (path, content) = versions[index].clone();
            let inode = (find_inode(&client, &path).await?).expect("the version exists");
            let offset = self.generator.random_range(0..content.len());
            match self.generator.random_range(0..5) {
                0 if versions.len() > 1 => {
                    remove_path(&client, &path, false).await?;
                    versions.swap_remove(index);
                }
                1 => {
                    let length_bytes = self.generate_length(content.len());
                    let data = generate_content(self.generate_id(), length_bytes);
                    let file = client.open_file(inode, Access::ReadWrite).await?;
                    let result = file.write(WritePosition::At(offset as u64), &data).await;
                    result.and(verify_credit(file.close().await))?;
                    let end = content.len().min(offset + length_bytes);
                    versions[index].1.splice(offset..end, data);
                }
                2 if path.0.shard() == inode.shard() => {
                    let name = format!("range-{}", self.generate_id());
                    let path = create_path(path.0, name);
                    versions.push((path.clone(), [&[0; 5], &content[offset..]].concat()));
                    self.clone_tail(inode, offset as u64, &path).await?;
                }
                _ => {
                    let new_path = self.generate_path("version");
                    versions.push((new_path.clone(), content));
                    clone_file(&client, &path, &new_path).await?;
                    self.model.observer.count_event("file cloned");
                }
            }
            sleep(self.generate_delay(1500)).await;
        }
        for (path, content) in &*versions {
            let actual = read_file(&client, path).await?;
            assert!(actual == *content, "P5: {path:?} has wrong bytes");
        }
        Ok(())
    }

    /// Creates `path` with a hole of 5 bytes, and the bytes of `source` from `offset` on.
    async fn clone_tail(&self, source: InodeId, offset: u64, path: &Path) -> Result<()> {
        let creation = (self.client).create_node(describe_inode(path), FileKind::Regular, 0);
        let file = (self
            .client
            .open_file(creation.await?.inode, Access::ReadWrite))
        .await?;
        let result = file.clone_range(source, offset, 5, 1 << 20).await;
        result.map(drop).and(verify_credit(file.close().await))
    }
}
