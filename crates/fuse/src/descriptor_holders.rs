//! Finds the threads that can use a descriptor of a file, by reading every descriptor table of the host.
//!
//! One scan runs at a time, and answers all queries that were made before it started.

use std::fs::File;
use std::time::Instant;

use futures::StreamExt;
use rustix::fs::{AtFlags, Dir, DirEntry, StatxFlags, statx};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use crate::caller::run_unless_asleep;

const MAX_CONCURRENT_PROCESS_COUNT: usize = 16;

struct Scan {
    start_time: Instant,
    /// The id of each process, and the inode numbers of its descriptors.
    processes: Vec<(u32, Vec<u64>)>,
}

#[derive(Default)]
pub struct DescriptorHolders(Mutex<Option<Scan>>);

impl DescriptorHolders {
    /// Lists the threads of all processes that hold `inode_number`, of any filesystem.
    pub async fn list_threads(&self, inode_number: u64) -> Vec<u32> {
        let query_time = Instant::now();
        let mut latest_scan = self.0.lock().await;
        let scan = match latest_scan
            .take()
            .filter(|scan| scan.start_time > query_time)
        {
            Some(scan) => scan,
            None => scan_processes().await,
        };
        let processes = latest_scan.insert(scan).processes.iter();
        let holders = processes.filter(|(_, inode_numbers)| inode_numbers.contains(&inode_number));
        let directories = Vec::from_iter(holders.map(|(id, _)| format!("/proc/{id}/task")));
        drop(latest_scan);
        let list_threads =
            move || Vec::from_iter(directories.iter().flat_map(|path| list_ids(path)));
        spawn_blocking(list_threads).await.unwrap_or_default()
    }
}

async fn scan_processes() -> Scan {
    let start_time = Instant::now();
    let inspect_process = |process_id| async move {
        let listing = spawn_blocking(move || list_inode_numbers(process_id).unwrap_or_default());
        let inode_numbers = run_unless_asleep(process_id, listing).await;
        (
            process_id,
            inode_numbers.and_then(Result::ok).unwrap_or_default(),
        )
    };
    let process_ids = spawn_blocking(|| list_ids("/proc")).await;
    let inspections = futures::stream::iter(process_ids.unwrap_or_default()).map(inspect_process);
    Scan {
        start_time,
        processes: inspections
            .buffer_unordered(MAX_CONCURRENT_PROCESS_COUNT)
            .collect()
            .await,
    }
}

fn list_ids(directory: &str) -> Vec<u32> {
    let entries = std::fs::read_dir(directory).into_iter().flatten();
    Vec::from_iter(entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()))
}

fn list_inode_numbers(process_id: u32) -> std::io::Result<Vec<u64>> {
    let directory = File::open(format!("/proc/{process_id}/fd"))?;
    let get_inode_number = |entry: DirEntry| {
        // With this flag, no filesystem sends a request.
        let flags = AtFlags::STATX_DONT_SYNC;
        Some(
            statx(&directory, entry.file_name(), flags, StatxFlags::INO)
                .ok()?
                .stx_ino,
        )
    };
    let entries = Dir::read_from(&directory)?.map_while(Result::ok);
    Ok(entries.filter_map(get_inode_number).collect())
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[tokio::test]
    async fn holders_include_child_that_started_after_earlier_scan() {
        let (holders, (reader, _writer)) = (DescriptorHolders::default(), std::io::pipe().unwrap());
        let inode_number = rustix::fs::fstat(&reader).unwrap().st_ino;
        assert_eq!(holders.list_threads(u64::MAX).await, []);
        let mut child = Command::new("sleep")
            .arg("60")
            .stdin(reader)
            .spawn()
            .unwrap();
        let thread_ids = holders.list_threads(inode_number).await;
        child.kill().unwrap();
        child.wait().unwrap();
        assert!(thread_ids.contains(&child.id()));
    }
}
