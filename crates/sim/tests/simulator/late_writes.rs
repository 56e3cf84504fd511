//! Buffered writes that commit after another mount has changed their file.

use std::sync::atomic::Ordering;
use std::time::Duration;

use shinglefs_client::{Access, WritePosition};
use shinglefs_protocol::file::SetAttributes;
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use shinglefs_sim::files::{create_path, describe_inode, read_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::time::Instant;

use crate::dropped_writes::publish_entry;
use crate::metadata_drives::{ROOT_GROUP, list_voters};
use Step::*;

const CONFLICT: Result<()> = Err(Error::File(FileError::WriteConflict));

#[derive(Clone, Copy, Debug)]
enum Step {
    /// Client 0 buffers `aa`.
    BufferWrite(u64),
    BufferAppend,
    /// Client 1 commits `bb`.
    CommitWrite(u64),
    /// Client 1 empties the file.
    TruncateFile,
    IsolateWriter,
    WaitSeconds(u64),
    KillLeader,
    RestartNodes,
    /// Of the wall clock of client 0.
    SetClockOffsetMs(i64),
}

/// Runs `steps` on an empty file, and then flushes client 0.
#[track_caller]
fn assert_outcome(steps: &[Step], expected_result: Result<()>, expected_content: &str) {
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    let get_path = || create_path(InodeId::ROOT, "file");
    let mut file = cluster.run_on_client(0, async move |client| {
        let creation = client.create_file(describe_inode(&get_path()), Access::ReadWrite);
        creation.await.unwrap()
    });
    let (inode, node_count) = (
        file.get_cached_attributes().inode,
        cluster.options.node_count,
    );
    for &step in steps {
        match step {
            BufferWrite(_) | BufferAppend => {
                let position = match step {
                    BufferWrite(offset) => WritePosition::At(offset),
                    _ => WritePosition::Append,
                };
                file = cluster.run_on_client(0, async move |_| {
                    file.write(position, b"aa").await.map(|()| file).unwrap()
                });
            }
            CommitWrite(offset) => cluster.run_on_client(1, async move |client| {
                let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
                file.write(WritePosition::At(offset), b"bb").await.unwrap();
                file.close().await.unwrap();
            }),
            TruncateFile => cluster.run_on_client(1, async move |client| {
                let changes = SetAttributes {
                    inode,
                    size_bytes: Some(0),
                    ..SetAttributes::default()
                };
                client.set_attributes(changes).await.unwrap();
            }),
            IsolateWriter => cluster
                .network
                .isolate_host(&cluster.hosts[node_count].name),
            WaitSeconds(seconds) => cluster.run_for(Duration::from_secs(seconds)),
            SetClockOffsetMs(offset_ms) => {
                (cluster.hosts[node_count].wall_clock_offset_ms).store(offset_ms, Ordering::Relaxed)
            }
            KillLeader => {
                let leader = list_voters(&mut cluster, ROOT_GROUP)[0];
                cluster.kill_process(leader);
            }
            RestartNodes => (0..node_count).for_each(|node| cluster.start_node(node)),
        }
        cluster.run_for(Duration::from_millis(20));
    }
    cluster.network.heal_partitions();
    let (result, content) = cluster.run_on_client(0, async move |client| {
        let result = file.close().await;
        (result, read_file(&client, &get_path()).await.unwrap())
    });
    let actual = (result, String::from_utf8(content).unwrap());
    assert_eq!(
        actual,
        (expected_result, expected_content.into()),
        "{steps:?}"
    );
    let publication = async |client| publish_entry(&client, InodeId::ROOT, "file").await;
    assert_eq!(cluster.run_on_client(0, publication), Ok(()), "{steps:?}");
}

#[test]
fn rewritten_file_is_kept_after_a_partition_of_any_length() {
    for (write, seconds, expected) in [
        (BufferWrite(1), 0, Ok(())),
        (BufferAppend, 0, Ok(())),
        (BufferWrite(1), 8, CONFLICT),
        (BufferWrite(9), 8, CONFLICT),
        (BufferAppend, 8, CONFLICT),
        (BufferWrite(1), 40, CONFLICT),
    ] {
        let steps = [
            IsolateWriter,
            write,
            TruncateFile,
            CommitWrite(0),
            WaitSeconds(seconds),
        ];
        assert_outcome(&steps, expected, "bb");
    }
}

#[test]
fn later_write_is_kept() {
    assert_outcome(&[TruncateFile, BufferWrite(0), RestartNodes], Ok(()), "aa");
    assert_outcome(&[BufferWrite(0), CommitWrite(1)], Ok(()), "abb");
    assert_outcome(&[CommitWrite(1), BufferWrite(0)], Ok(()), "aab");
    for fault in [KillLeader, RestartNodes] {
        let steps = [
            IsolateWriter,
            BufferWrite(0),
            CommitWrite(0),
            fault,
            WaitSeconds(8),
        ];
        assert_outcome(&steps, CONFLICT, "bb");
    }
}

#[test]
fn truncation_removes_only_earlier_appends() {
    let steps = [BufferAppend, TruncateFile, CommitWrite(0), BufferAppend];
    assert_outcome(&steps, Ok(()), "bbaa");
}

#[test]
fn change_of_leader_fails_only_the_write_that_precedes_a_change() {
    for fault in [KillLeader, RestartNodes] {
        let steps = [
            IsolateWriter,
            BufferWrite(1),
            TruncateFile,
            CommitWrite(0),
            fault,
        ];
        assert_outcome(&steps, CONFLICT, "bb");
        let steps = [
            IsolateWriter,
            TruncateFile,
            BufferWrite(0),
            fault,
            WaitSeconds(8),
        ];
        assert_outcome(&steps, Ok(()), "aa");
    }
}

#[test]
fn change_of_leader_keeps_the_order_of_overlapping_writes() {
    for offset_ms in [-60_000, 0, 60_000] {
        let mut steps = vec![
            CommitWrite(0),
            SetClockOffsetMs(offset_ms),
            WaitSeconds(4),
            BufferWrite(1),
            CommitWrite(0),
            KillLeader,
        ];
        assert_outcome(&steps, Ok(()), "bba");
        steps.insert(5, BufferWrite(0));
        assert_outcome(&steps, Ok(()), "aaa");
    }
}

#[test]
fn later_write_is_kept_despite_a_skewed_clock() {
    for offset_ms in [-60_000, 60_000] {
        let steps = [
            CommitWrite(0),
            SetClockOffsetMs(offset_ms),
            WaitSeconds(4),
            BufferWrite(0),
            CommitWrite(1),
        ];
        assert_outcome(&steps, Ok(()), "abb");
    }
}

#[test]
fn late_write_without_a_conflict_commits() {
    for (first, second, fault, expected) in [
        (CommitWrite(1), BufferWrite(0), KillLeader, "aab"),
        (BufferWrite(0), CommitWrite(2), RestartNodes, "aabb"),
        (BufferAppend, CommitWrite(0), KillLeader, "bbaa"),
    ] {
        assert_outcome(
            &[IsolateWriter, first, second, fault, WaitSeconds(35)],
            Ok(()),
            expected,
        );
    }
}

#[test]
fn later_write_fails_a_writer_that_was_disconnected() {
    let steps = [
        IsolateWriter,
        BufferWrite(0),
        CommitWrite(0),
        WaitSeconds(6),
    ];
    assert_outcome(&steps, CONFLICT, "bb");
}

#[test]
fn small_writes_of_other_mounts_do_not_starve_an_overwrite() {
    const FILE_BYTES: usize = 60_000;
    const MAX_DURATION: Duration = Duration::from_millis(500);
    let options = ClusterOptions {
        client_count: 9,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(1, options);
    let file = cluster.run_on_client(0, async |client| {
        let path = create_path(InodeId::ROOT, "file");
        let creation = client.create_file(describe_inode(&path), Access::ReadWrite);
        creation.await.unwrap()
    });
    let inode = file.get_cached_attributes().inode;
    for index in 1..cluster.options.client_count {
        cluster.spawn_on_client(index, async move |client| {
            let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
            loop {
                let offset = client.cluster().environment().generate_u64() % FILE_BYTES as u64;
                let position = WritePosition::At(offset);
                file.write(position, b"b").await.unwrap();
                file.flush().await.unwrap();
            }
        });
    }
    cluster.run_for(Duration::from_millis(300));
    let results = cluster.run_on_client(0, async move |_| {
        let mut results = Vec::new();
        for _ in 0..10 {
            let start_time = Instant::now();
            let result = file.write(WritePosition::At(0), &[b'a'; FILE_BYTES]).await;
            results.push((result.and(file.flush().await), start_time.elapsed()));
        }
        results
    });
    assert!(
        (results.iter()).all(|(result, duration)| result.is_ok() && *duration < MAX_DURATION),
        "{results:?}"
    );
}
