//! The order of buffered writes and other mounts' changes, with live, isolated and dead holders.

use std::sync::atomic::Ordering;
use std::time::Duration;

use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_protocol::file::{RenameEntry, RenameMode, SetAttributes, Timestamp};
use shinglefs_protocol::session::SESSION_TIMEOUT;
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use shinglefs_sim::files::{create_path, describe_inode, read_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::time::{Instant, sleep};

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
    /// Client 1 punches two bytes.
    PunchHole(u64),
    /// A conflicting step of client 1 then waits for the end of the session of client 0.
    IsolateWriter,
    HealPartitions,
    /// The same, this many seconds later. The next step begins at once.
    HealAfterSeconds(u64),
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
            PunchHole(offset) => cluster.run_on_client(1, async move |client| {
                let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
                file.change_range(offset, 2, true, false).await.unwrap();
            }),
            HealPartitions => cluster.network.heal_partitions(),
            HealAfterSeconds(seconds) => {
                let network = cluster.network.clone();
                cluster.spawn_on_client(1, async move |_| {
                    sleep(Duration::from_secs(seconds)).await;
                    network.heal_partitions();
                });
            }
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
fn changes_take_effect_in_the_order_of_their_calls() {
    assert_outcome(&[TruncateFile, BufferWrite(0), RestartNodes], Ok(()), "aa");
    assert_outcome(&[BufferWrite(0), CommitWrite(1)], Ok(()), "abb");
    assert_outcome(&[CommitWrite(1), BufferWrite(0)], Ok(()), "aab");
    assert_outcome(&[BufferWrite(0), PunchHole(1)], Ok(()), "a\0");
    assert_outcome(&[BufferAppend, CommitWrite(1)], Ok(()), "abb");
    let steps = [BufferAppend, TruncateFile, CommitWrite(0), BufferAppend];
    assert_outcome(&steps, Ok(()), "bbaa");
}

#[test]
fn order_survives_a_change_of_leader_and_a_skewed_clock() {
    for (offset_ms, fault) in [
        (-60_000, KillLeader),
        (0, RestartNodes),
        (60_000, KillLeader),
    ] {
        let mut steps = vec![
            CommitWrite(0),
            SetClockOffsetMs(offset_ms),
            BufferWrite(1),
            fault,
            CommitWrite(0),
        ];
        assert_outcome(&steps, Ok(()), "bba");
        steps.push(BufferWrite(0));
        assert_outcome(&steps, Ok(()), "aaa");
    }
}

#[test]
fn holder_keeps_its_writes_across_a_partition_within_its_session() {
    for (write, expected) in [(BufferWrite(1), "bba"), (BufferAppend, "bb")] {
        let steps = [
            write,
            IsolateWriter,
            WaitSeconds(20),
            HealPartitions,
            CommitWrite(0),
        ];
        assert_outcome(&steps, Ok(()), expected);
    }
}

#[test]
fn holder_that_returns_during_a_recall_commits_before_the_waiting_change() {
    for write in [BufferWrite(1), BufferAppend] {
        for seconds in [1, 20] {
            let healing = HealAfterSeconds(seconds);
            let steps = [IsolateWriter, write, healing, TruncateFile, CommitWrite(0)];
            assert_outcome(&steps, Ok(()), "bb");
        }
    }
    let healing = HealAfterSeconds(20);
    let steps = [IsolateWriter, BufferWrite(1), healing, CommitWrite(0)];
    assert_outcome(&steps, Ok(()), "bba");
}

#[test]
fn expired_holder_never_replaces_a_later_change() {
    for write in [BufferWrite(1), BufferWrite(9), BufferAppend] {
        let steps = [IsolateWriter, write, TruncateFile, CommitWrite(0)];
        assert_outcome(&steps, CONFLICT, "bb");
    }
    for fault in [WaitSeconds(1), KillLeader, RestartNodes] {
        let steps = [IsolateWriter, BufferWrite(0), CommitWrite(0), fault];
        assert_outcome(&steps, CONFLICT, "bb");
    }
    assert_outcome(&[IsolateWriter, BufferWrite(0), PunchHole(0)], CONFLICT, "");
}

#[test]
fn expired_holder_commits_without_a_conflict() {
    for (first, second, fault, expected) in [
        (BufferWrite(0), WaitSeconds(40), KillLeader, "aa"),
        (BufferWrite(0), CommitWrite(2), RestartNodes, "aabb"),
        (BufferWrite(0), PunchHole(2), RestartNodes, "aa"),
        (BufferAppend, CommitWrite(0), KillLeader, "bbaa"),
    ] {
        let steps = [TruncateFile, first, IsolateWriter, second, fault];
        assert_outcome(&steps, Ok(()), expected);
    }
}

/// Returns the inode of `file`, to whose first bytes client 0 has a buffered write.
fn start_holder(cluster: &mut Cluster) -> (InodeId, File) {
    let file = cluster.run_on_client(0, async |client| {
        let path = create_path(InodeId::ROOT, "file");
        let creation = client.create_file(describe_inode(&path), Access::ReadWrite);
        let file = creation.await.unwrap();
        file.write(WritePosition::At(0), b"aa").await.unwrap();
        file
    });
    (file.get_cached_attributes().inode, file)
}

async fn measure_write(client: &Client, inode: InodeId, offset: u64) -> Duration {
    let start_time = Instant::now();
    let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
    file.write(WritePosition::At(offset), b"bb").await.unwrap();
    file.close().await.unwrap();
    start_time.elapsed()
}

#[test]
fn dead_holder_delays_only_conflicting_calls() {
    const MAX_DURATION: Duration = Duration::from_secs(2);
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    let (inode, _file) = start_holder(&mut cluster);
    cluster.run_on_client(1, async move |client| {
        measure_write(&client, inode, 10).await
    });
    cluster.kill_process(cluster.options.node_count);
    cluster.run_on_client(1, async move |client| {
        let (start_time, path) = (Instant::now(), create_path(InodeId::ROOT, "file"));
        let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
        measure_write(&client, inode, 20).await;
        let temporary = describe_inode(&create_path(InodeId::ROOT, "new"));
        client
            .create_file(temporary, Access::ReadWrite)
            .await
            .unwrap();
        let rename = RenameEntry {
            source_parent: InodeId::ROOT,
            source_name: "new".into(),
            target_parent: InodeId::ROOT,
            target_name: path.1,
            mode: RenameMode::Replace,
        };
        client.rename_entry(rename).await.unwrap();
        assert!(start_time.elapsed() < MAX_DURATION);
        let duration = measure_write(&client, inode, 0).await;
        let expected = SESSION_TIMEOUT / 2..SESSION_TIMEOUT + MAX_DURATION;
        assert!(expected.contains(&duration), "{duration:?}");
        drop(file);
    });
}

#[test]
fn closed_file_does_not_wait_for_its_dead_writer() {
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    let (inode, file) = start_holder(&mut cluster);
    cluster.run_on_client(0, async move |_| file.close().await.unwrap());
    cluster.run_for(Duration::from_secs(3));
    cluster.kill_process(cluster.options.node_count);
    let leader = list_voters(&mut cluster, ROOT_GROUP)[0];
    cluster.start_node(leader);
    let write = async move |client| measure_write(&client, inode, 0).await;
    assert!(cluster.run_on_client(1, write) < SESSION_TIMEOUT / 3);
}

#[test]
fn explicit_time_outlasts_earlier_writes() {
    for is_isolated in [false, true] {
        let mut cluster = Cluster::start(1, ClusterOptions::default());
        let (inode, file) = start_holder(&mut cluster);
        if is_isolated {
            let host = &cluster.hosts[cluster.options.node_count];
            cluster.network.isolate_host(&host.name);
        }
        let changes = SetAttributes {
            inode,
            modification_time: Some(Timestamp {
                seconds: 7,
                nanoseconds: 0,
            }),
            ..SetAttributes::default()
        };
        cluster.run_on_client(1, async move |client| {
            client.set_attributes(changes).await.unwrap()
        });
        cluster.network.heal_partitions();
        let attributes = cluster.run_on_client(0, async move |client| {
            file.close().await.unwrap();
            client.get_attributes(inode).await.unwrap()
        });
        let actual = (attributes.size_bytes, attributes.modification_time.seconds);
        assert_eq!(actual, (2, 7));
    }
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
