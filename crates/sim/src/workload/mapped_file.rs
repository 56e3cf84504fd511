//! A sparse file whose bytes all clients set, once each, by writing back whole pages without a lock.
//!
//! No write-back removes a byte that was flushed before the reader opened the file (P1, P3).

use std::collections::BTreeSet;

use parking_lot::Mutex;
use rand::Rng;
use shinglefs_client::{Access, ChangeKind, Client, File, PAGE_BYTES, WritePosition};
use shinglefs_protocol::file::SetAttributes;
use shinglefs_protocol::{InodeId, Result};
use tokio::time::sleep;

use super::Application;

const SIZE_BYTES: usize = PAGE_BYTES + 1000;

#[derive(Default)]
struct MappedState {
    stored_offsets: BTreeSet<usize>,
    durable_offsets: BTreeSet<usize>,
}

pub struct MappedFile {
    inode: InodeId,
    state: Mutex<MappedState>,
}

fn get_stored_byte(offset: usize) -> u8 {
    (offset % 255 + 1) as u8
}

impl MappedFile {
    pub async fn create(client: &Client, inode: InodeId) -> Result<Self> {
        let changes = SetAttributes {
            inode,
            size_bytes: Some(SIZE_BYTES as u64),
            ..SetAttributes::default()
        };
        client.set_attributes(changes).await?;
        let state = Mutex::default();
        Ok(Self { inode, state })
    }

    /// Opens the file, and returns the verified content of its pages.
    pub async fn read_content(&self, client: &Client) -> Result<(File, Vec<u8>)> {
        let (inode, durable_offsets) = (self.inode, self.state.lock().durable_offsets.clone());
        let file = client.open_file(inode, Access::ReadWrite).await?;
        let content = file
            .fill_pages(0..2 * PAGE_BYTES as u64, || 0)
            .await?
            .concat();
        assert_eq!(content.len(), SIZE_BYTES, "{inode} changed its size");
        let state = self.state.lock();
        for (offset, &byte) in content.iter().enumerate() {
            let is_expected = match byte {
                0 => !durable_offsets.contains(&offset),
                _ => byte == get_stored_byte(offset) && state.stored_offsets.contains(&offset),
            };
            assert!(
                is_expected,
                "P1, P3 or P5: {inode} has {byte} at offset {offset}"
            );
        }
        Ok((file, content))
    }
}

async fn write_back_pages(file: &File, offset: u64, pages: &[u8]) {
    let write_back = file.begin_change(ChangeKind::WriteBack, offset..offset + pages.len() as u64);
    file.write_pages(&write_back, offset, pages).await;
}

impl Application {
    /// A client runs it in one task only, as a kernel has one copy of a page.
    pub(super) async fn run_mapped_file(&mut self) -> Result<()> {
        let model = self.model.clone();
        let mapped = &model.mapped_file;
        let (file, mut content) = mapped.read_content(&self.client).await?;
        let mut offsets = Vec::new();
        for remaining_count in (0..self.generator.random_range(1..=5)).rev() {
            let offset = self.generator.random_range(0..SIZE_BYTES);
            if !mapped.state.lock().stored_offsets.insert(offset) {
                continue;
            }
            offsets.push(offset);
            sleep(self.generate_delay(300)).await;
            let (byte, start) = (get_stored_byte(offset), offset / PAGE_BYTES * PAGE_BYTES);
            // A kernel drops the page of a `write`, so no store follows one.
            if remaining_count == 0 && self.generator.random_bool(0.3) {
                let change =
                    file.begin_change(ChangeKind::Direct, offset as u64..offset as u64 + 1);
                file.write(WritePosition::At(offset as u64), &[byte])
                    .await?;
                change.mark_visible();
                // Before that, it may write the page back with the old byte.
                write_back_pages(&file, 0, &content).await;
                break;
            }
            let page = &mut content[start..SIZE_BYTES.min(start + PAGE_BYTES)];
            page[offset - start] = byte;
            write_back_pages(&file, start as u64, page).await;
            if self.generator.random_bool(0.3) {
                file.flush().await?;
                mapped.state.lock().durable_offsets.extend(&offsets);
            }
        }
        file.close().await?;
        mapped.state.lock().durable_offsets.extend(offsets);
        Ok(())
    }
}
