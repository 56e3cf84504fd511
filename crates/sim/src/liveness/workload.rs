//! Programs that keep the live bytes constant, and fail on an error or a stall.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use shinglefs_client::{Access, Client, WritePosition};
use shinglefs_protocol::file::{RenameEntry, RenameMode};
use shinglefs_protocol::{InodeId, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::files::{create_path, describe_inode, generate_content, read_file, write_file};
use crate::platform::observer::Observer;

/// A segment holds about six files.
pub const FILE_BYTES: usize = 5 * 8 * shinglefs_protocol::BLOCK_PAYLOAD_BYTES;
const MAX_CALL_DURATION: Duration = Duration::from_secs(5);

/// The files of one client, which are named by their indexes.
#[derive(Clone)]
pub struct Workload {
    pub client: Client,
    pub directory: InodeId,
    pub file_count: u64,
    pub observer: Arc<Observer>,
    /// Describes the cluster and its current faults.
    pub description: Arc<Mutex<String>>,
}

impl Workload {
    pub async fn create_files(self) {
        for index in 0..self.file_count {
            let (path, content) = (
                create_path(self.directory, index),
                generate_content(index, FILE_BYTES),
            );
            write_file(&self.client, &path, &content)
                .await
                .expect("filling the cluster");
        }
    }

    async fn check_call<T>(&self, name: &str, call: impl Future<Output = Result<T>>) -> T {
        let start_time = Instant::now();
        let result = timeout(MAX_CALL_DURATION, call).await;
        self.observer
            .count_event(&format!("call of {} s", start_time.elapsed().as_secs()));
        match result {
            Ok(Ok(value)) => value,
            Ok(Err(error)) => panic!("{name} failed with {error}: {}", self.description.lock()),
            Err(_) => panic!(
                "{name} took over {MAX_CALL_DURATION:?}: {}",
                self.description.lock()
            ),
        }
    }

    /// Sleeps for a random time, and returns the index of a random file.
    async fn choose_next_file(&self) -> u64 {
        let mut generator = self.client.cluster().environment().create_generator();
        sleep(Duration::from_millis(generator.random_range(0..1000))).await;
        generator.random_range(0..self.file_count)
    }

    pub async fn replace_files(self, writer: usize) {
        let (client, path) = (
            &self.client,
            create_path(self.directory, format!("temporary-{writer}")),
        );
        loop {
            let index = self.choose_next_file().await;
            let content = generate_content(index, FILE_BYTES);
            let creation = client.create_file(describe_inode(&path), Access::ReadWrite);
            let file = self.check_call("create", creation).await;
            self.check_call("write", file.write(WritePosition::At(0), &content))
                .await;
            self.check_call("close", file.close()).await;
            let rename = client.rename_entry(RenameEntry {
                source_parent: self.directory,
                source_name: path.1.clone(),
                target_parent: self.directory,
                target_name: index.to_string().into(),
                mode: RenameMode::Replace,
            });
            self.check_call("rename", rename).await;
        }
    }

    pub async fn read_files(self) {
        loop {
            let index = self.choose_next_file().await;
            let path = create_path(self.directory, index);
            let content = self
                .check_call("read", read_file(&self.client, &path))
                .await;
            assert!(
                content == generate_content(index, FILE_BYTES),
                "{path:?} has wrong bytes"
            );
        }
    }

    pub async fn flush_records(self) {
        let inode = describe_inode(&create_path(self.directory, "records"));
        let file = self
            .check_call("create", self.client.create_file(inode, Access::ReadWrite))
            .await;
        loop {
            let position = WritePosition::At(self.choose_next_file().await);
            self.check_call("write", file.write(position, b"record"))
                .await;
            self.check_call("flush", file.flush()).await;
        }
    }
}
