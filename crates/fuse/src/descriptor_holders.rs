//! Finds the threads that can use a descriptor of a file, by reading every descriptor table of the host.
//!
//! One scan runs at a time, and answers all queries that were made before it started.

use std::ffi::CStr;
use std::fs::File;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Instant;

use futures::StreamExt;
use rustix::fs::{AtFlags, Dir, Mode, OFlags, StatxFlags, openat, statx};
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
    /// Returns an `O_PATH` descriptor of a file that any process has open. It tries `thread_id` first.
    pub async fn open_file(
        &self, thread_id: u32, device: (u32, u32), inode_number: u64,
    ) -> Option<OwnedFd> {
        let identity = (device, inode_number);
        match reopen_file(vec![thread_id], identity).await {
            None => reopen_file(self.list_threads(inode_number).await, identity).await,
            descriptor => descriptor,
        }
    }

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

/// Returns the device and the inode number. No filesystem sends a request for them.
fn identify_file(directory: impl AsFd, name: &CStr) -> Option<((u32, u32), u64)> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
    let status = statx(directory, name, flags, StatxFlags::INO).ok()?;
    Some(((status.stx_dev_major, status.stx_dev_minor), status.stx_ino))
}

/// Calls `inspect` with the directory and the name of each descriptor's link.
fn inspect_descriptors<T>(
    thread_id: u32, inspect: impl Fn(&File, &CStr) -> Option<T>,
) -> Option<impl Iterator<Item = T>> {
    let directory = File::open(format!("/proc/{thread_id}/fd")).ok()?;
    let entries = Dir::read_from(&directory).ok()?.map_while(Result::ok);
    Some(entries.filter_map(move |entry| inspect(&directory, entry.file_name())))
}

fn list_inode_numbers(process_id: u32) -> Option<Vec<u64>> {
    let identities =
        inspect_descriptors(process_id, |directory, name| identify_file(directory, name))?;
    Some(identities.map(|(_, inode_number)| inode_number).collect())
}

/// Returns an `O_PATH` descriptor of the file, if one of the threads has it open.
async fn reopen_file(thread_ids: Vec<u32>, identity: ((u32, u32), u64)) -> Option<OwnedFd> {
    let open_link = move |directory: &File, name: &CStr| {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let descriptor = openat(directory, name, flags, Mode::empty()).ok()?;
        (identify_file(&descriptor, c"")? == identity).then_some(descriptor)
    };
    let search_thread = move |thread_id| inspect_descriptors(thread_id, open_link)?.next();
    spawn_blocking(move || thread_ids.into_iter().find_map(search_thread))
        .await
        .ok()?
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
