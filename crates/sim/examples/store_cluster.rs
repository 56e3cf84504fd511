//! Writes a stored cluster and its manifest to a new directory; see `docs/internals/format.md`.
//!
//! Usage: store_cluster OUTPUT_DIRECTORY

use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_maintenance::change_quota;
use shinglefs_protocol::cluster::{AdminAction, ChangeCluster};
use shinglefs_protocol::file::{
    CreateLink, FileKind, FileLock, LIFETIME_XATTR, LockMode, RenameEntry, RenameMode,
    SetAttributes, SetXattr, Timestamp, XattrPrecondition,
};
use shinglefs_protocol::quota::{ChangeQuota, QuotaChange, QuotaSubject};
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, InodeId, Result, ZoneId};
use shinglefs_sim::files::{
    create_directory_on, create_path, describe_inode, generate_content, remove_path, write_file,
};
use shinglefs_sim::stored::{
    ARCHIVE_NAME, MANIFEST_NAME, QUOTA_LIMIT, TRASHED_CONTENT, create_manifest, create_options,
    store_cluster,
};
use shinglefs_sim::{Cluster, CrashTrigger};
use shinglefs_zone::ZonedDevice;

/// Enough commands to exceed a group's snapshot threshold, which is 1/64 of a metadata drive.
const FILLER_COMMAND_COUNT: u64 = 600;

async fn set_xattr(
    client: &Client,
    inode: InodeId,
    name: &'static [u8],
    value: &'static [u8],
) -> Result<()> {
    let request = SetXattr {
        inode,
        name: name.into(),
        value: Some(value.into()),
        precondition: XattrPrecondition::None,
    };
    client.set_xattr(request).await
}

/// Creates every kind of inode in `parent`, and a hard link in `other_parent`. Returns two files
/// that are open and locked. The second is unlinked.
async fn create_inodes(
    client: &Client,
    parent: InodeId,
    other_parent: InodeId,
    prefix: &str,
) -> Result<[File; 2]> {
    let get_path = |name: &str| create_path(parent, format!("{prefix}-{name}"));
    let describe = |name: &str| describe_inode(&get_path(name));
    let seed = parent.0 + prefix.len() as u64;
    write_file(client, &get_path("empty"), b"").await?;
    write_file(client, &get_path("small"), &generate_content(seed, 100)).await?;
    let long_name = "name-that-is-too-long-to-be-inline-\u{e9}";
    write_file(client, &get_path(long_name), b"long").await?;
    client
        .create_symlink(describe("symlink"), "../target".into())
        .await?;
    client
        .create_node(describe("fifo"), FileKind::Fifo, 0)
        .await?;
    client
        .create_node(describe("device"), FileKind::CharacterDevice, 259)
        .await?;
    let directory = client.create_directory(describe("directory")).await?;
    set_xattr(client, directory.inode, LIFETIME_XATTR, b"long").await?;

    let file = client
        .create_file(describe("sparse"), Access::ReadWrite)
        .await?;
    file.write(WritePosition::At(0), &generate_content(seed + 1, 3000))
        .await?;
    file.write(WritePosition::At(1 << 20), b"after a hole")
        .await?;
    file.flush().await?;
    file.write(WritePosition::At(10), b"overwritten").await?;
    file.change_range(1000, 1000, true, false).await?;
    file.close().await?;
    let (_, name) = get_path("sparse");
    let inode = client.look_up(parent, name).await?.inode;
    let changes = SetAttributes {
        inode,
        mode: Some(0o4751),
        uid: Some(1000),
        gid: Some(100),
        ..SetAttributes::default()
    };
    client.set_attributes(changes).await?;
    set_xattr(client, inode, b"user.binary", b"\x00\xff").await?;
    let link = CreateLink {
        parent: other_parent,
        name: format!("{prefix}-link").into(),
        inode,
    };
    client.create_link(link).await?;

    let truncated = get_path("truncated");
    write_file(client, &truncated, &generate_content(seed + 2, 9000)).await?;
    let inode = client.look_up(parent, truncated.1).await?.inode;
    for (size_bytes, seconds) in [
        (Some(5000), None),
        (Some(7000), None),
        (None, Some(1 << 30)),
    ] {
        let changes = SetAttributes {
            inode,
            size_bytes,
            modification_time: seconds.map(|seconds| Timestamp {
                seconds,
                nanoseconds: 7,
            }),
            ..SetAttributes::default()
        };
        client.set_attributes(changes).await?;
    }
    write_file(client, &get_path("trashed"), TRASHED_CONTENT).await?;
    remove_path(client, &get_path("trashed"), false).await?;

    let lock = FileLock::for_whole_file(true, 1, LockMode::Exclusive);
    let locked = client
        .create_file(describe("locked"), Access::ReadWrite)
        .await?;
    locked.set_lock(lock, std::future::pending()).await?;
    let orphan = client
        .create_file(describe("orphan"), Access::ReadWrite)
        .await?;
    orphan.write(WritePosition::At(0), b"orphan").await?;
    orphan.set_lock(lock, std::future::pending()).await?;
    remove_path(client, &get_path("orphan"), false).await?;
    Ok([locked, orphan])
}

/// Fills a directory on each shard. The names start with `prefix`.
fn fill_directories(
    cluster: &mut Cluster,
    directories: [InodeId; 3],
    prefix: &'static str,
) -> Vec<File> {
    cluster.run_on_client(0, async move |client| {
        let mut open_files = Vec::new();
        for (index, parent) in directories.into_iter().enumerate() {
            let other_parent = directories[(index + 1) % directories.len()];
            open_files.extend(
                create_inodes(&client, parent, other_parent, prefix)
                    .await
                    .unwrap(),
            );
        }
        open_files
    })
}

fn set_quota(cluster: &mut Cluster, subject: QuotaSubject) {
    let change = QuotaChange::Set {
        bytes: Some(QUOTA_LIMIT.bytes),
        inode_count: Some(QUOTA_LIMIT.inode_count),
    };
    let request = ChangeQuota { subject, change };
    cluster.run_on_admin(async |auditor| change_quota(&auditor.cluster, request).await.unwrap());
}

fn trigger_snapshots(cluster: &mut Cluster, directories: [InodeId; 3]) {
    cluster.run_on_client(0, async move |client| {
        for inode in directories {
            for _ in 0..FILLER_COMMAND_COUNT / 2 {
                set_xattr(&client, inode, b"user.filler", b"value")
                    .await
                    .unwrap();
            }
        }
    });
    cluster.run_on_admin(async |auditor| {
        for _ in 0..FILLER_COMMAND_COUNT {
            let request = ChangeCluster {
                action: AdminAction::RevokeCertificate(7),
                is_dry_run: false,
            };
            auditor.cluster.call_map_leader(&request).await.unwrap();
        }
    });
}

/// Counts the zones that start with the first frame of a snapshot.
fn count_snapshots(cluster: &mut Cluster) -> usize {
    let hosts = &cluster.hosts[..cluster.options.node_count];
    let drives: Vec<_> = hosts
        .iter()
        .map(|host| host.drives[0].emulator.clone())
        .collect();
    cluster.run_on_admin(async move |_| {
        let mut snapshot_count = 0;
        for drive in drives {
            for zone in (0..drive.geometry().zone_count).map(ZoneId) {
                let block = drive.read(zone, 0, BLOCK_SIZE_BYTES).await.unwrap();
                snapshot_count += usize::from(block.starts_with(b"SFRS") && block[8..16] == [0; 8]);
            }
        }
        snapshot_count
    })
}

fn main() {
    let output_directory: PathBuf = (std::env::args_os().nth(1))
        .expect("usage: store_cluster OUTPUT_DIRECTORY")
        .into();
    std::fs::create_dir(&output_directory).expect("a new directory");
    let mut cluster = Cluster::start(1, create_options());
    let directories = cluster.run_on_client(0, async |client| {
        let mut directories = [InodeId::ROOT; 3];
        for (shard, inode) in (0..).zip(&mut directories) {
            let path = create_path(InodeId::ROOT, format!("shard-{shard}"));
            *inode = create_directory_on(&client, &path, shard).await;
        }
        let path = create_path(directories[1], "bulk");
        write_file(&client, &path, &generate_content(1, 100_000))
            .await
            .unwrap();
        directories
    });
    let _first_files = fill_directories(&mut cluster, directories, "snapshot");
    set_quota(&mut cluster, QuotaSubject::Directory(InodeId::ROOT));
    set_quota(&mut cluster, QuotaSubject::User(1000));
    // The cleaner converts the staging segments meanwhile.
    cluster.run_for(Duration::from_secs(120));
    trigger_snapshots(&mut cluster, directories);
    assert_eq!(count_snapshots(&mut cluster), 4 * 5, "one for each replica");
    let _second_files = fill_directories(&mut cluster, directories, "log");
    set_quota(&mut cluster, QuotaSubject::Directory(directories[0]));
    // The shards move the closed files without a link to the trash.
    cluster.run_for(Duration::from_secs(4));

    let segments = cluster.run_on_admin(async |auditor| auditor.audit_segments().await);
    let has_stream = |is_expected: fn(Stream) -> bool, data_column_count| {
        segments.iter().any(|segment| {
            segment.live_bytes > 0
                && is_expected(segment.stream)
                && segment.layout.data_column_count() == data_column_count
        })
    };
    assert!(has_stream(|stream| stream == Stream::Staging, 1));
    assert!(has_stream(|stream| matches!(stream, Stream::Bulk(_)), 8));
    let status = cluster.run_on_admin(async |auditor| auditor.get_status().await);
    assert!(status.cleaner_bytes_written > 0);

    // The power fails after a rename across shards is decided, and before it is finished.
    let mut manifest = cluster.run_on_client(1, create_manifest).unwrap();
    for line in &mut manifest {
        *line = line.replace("/shard-1/bulk ", "/shard-2/renamed ");
    }
    manifest.sort();
    let client = cluster.run_on_client(0, async |client| client);
    let request = RenameEntry {
        source_parent: directories[1],
        source_name: Bytes::from("bulk"),
        target_parent: directories[2],
        target_name: Bytes::from("renamed"),
        mode: RenameMode::NoReplace,
    };
    let (observer, event) = (cluster.observer.clone(), "transaction decided");
    observer.set_crash_trigger(Some(CrashTrigger { event, delay_ms: 0 }));
    let host_index = cluster.options.node_count;
    cluster.spawn_task(
        host_index,
        async move { client.rename_entry(request).await },
    );
    cluster.wait_until(event, || {
        observer.get_event_count(&format!("crash during {event}")) > 0
    });

    store_cluster(&mut cluster, &output_directory.join(ARCHIVE_NAME));
    let text = manifest.join("\n") + "\n";
    std::fs::write(output_directory.join(MANIFEST_NAME), text).expect("a writable directory");
}
