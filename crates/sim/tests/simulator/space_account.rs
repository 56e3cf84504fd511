//! At `NoSpace` or a quota, after any mix of calls, every accepted or reserved byte commits without a deletion.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::files::{create_directory_on, create_path};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::time::timeout;

use crate::fixture::{get_log_level, get_seed, wait_for_status, write_files};
use crate::quotas::{EXCEEDED, create_file, limit_bytes, start_cluster};
use crate::trash::{remove_file, restore_name};

const RECORD_BYTES: u64 = 64 << 10;
const RECORD: &[u8] = &[1; RECORD_BYTES as usize];
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
const WORKER_COUNT: usize = 4;

/// A file with `record_count` reserved records at its start.
struct Reservation {
    file: File,
    record_count: u64,
    is_log: bool,
}

/// Returns whether `call` succeeds. It must end, and may fail only for space or quota.
async fn is_accepted(call: impl Future<Output = Result<()>>) -> bool {
    match timeout(CALL_TIMEOUT, call).await.expect("the call stalls") {
        Ok(()) => true,
        Err(Error::File(FileError::NoSpace | FileError::QuotaExceeded)) => false,
        Err(error) => panic!("{error}"),
    }
}

/// Returns how many of `max_count` records are accepted, after their commit.
async fn write_records(file: &File, is_log: bool, max_count: u64) -> u64 {
    let mut count = 0;
    while count < max_count {
        let position = match is_log {
            true => WritePosition::Append,
            false => WritePosition::At(count * RECORD_BYTES),
        };
        if !is_accepted(file.write(position, RECORD)).await {
            break;
        }
        count += 1;
    }
    assert!(is_accepted(file.close()).await, "a commit was refused");
    count
}

/// Makes random calls until `max_refusal_count` are refused or `max_step_count` are made.
async fn run_calls(
    client: Client,
    directory: InodeId,
    seed: u64,
    (max_step_count, max_refusal_count): (u64, u64),
) -> Vec<Reservation> {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    let (mut reservations, mut source, mut refusal_count) = (Vec::new(), None, 0);
    for step in 0..max_step_count {
        let file = create_file(&client, directory, &format!("{seed}-{step}")).await;
        let (kind, mut record_count) =
            (generator.random_range(0..5), generator.random_range(1..24));
        let mut is_complete = true;
        if let (3 | 4, Some((inode, source_count))) = (kind, source) {
            record_count = source_count;
            let clone = file.clone_range(inode, 0, 0, record_count * RECORD_BYTES);
            is_complete = is_accepted(async { clone.await.map(drop) }).await;
        }
        let length_bytes = record_count * RECORD_BYTES;
        if kind == 0 || kind == 4 {
            let count = write_records(&file, false, record_count).await;
            is_complete &= count == record_count;
            if count > 0 && is_complete {
                source = Some((file.get_cached_attributes().inode, count));
            }
        } else {
            let is_log = kind == 2;
            is_complete &= match kind {
                3 => is_accepted(file.zero_range(0, length_bytes, true)).await,
                _ => is_accepted(file.change_range(0, length_bytes, false, !is_log)).await,
            };
            reservations.extend(is_complete.then_some(Reservation {
                file,
                record_count,
                is_log,
            }));
        }
        refusal_count += u64::from(!is_complete);
        if refusal_count == max_refusal_count {
            break;
        }
    }
    reservations
}

async fn fill_reservations(reservations: Vec<Reservation>) {
    for reservation in reservations {
        let Reservation {
            file,
            record_count,
            is_log,
        } = reservation;
        // A log also tries to use its reservation again.
        let max_count = record_count + 200 * u64::from(is_log);
        let count = write_records(&file, is_log, max_count).await;
        assert!(count >= record_count, "{count} of {record_count} records");
    }
}

fn run_seed(seed: u64) {
    let mut options = ClusterOptions {
        log_level: get_log_level(),
        ..ClusterOptions::default()
    };
    options.data_geometry.zone_size_bytes = 128 << 10;
    let mut cluster = Cluster::start(seed, options);
    let status = wait_for_status(&mut cluster, |status| status.usage.capacity_bytes > 0);
    let capacity_bytes = status.usage.capacity_bytes;
    let (top, directories) = cluster.run_on_client(0, async |client| {
        let top = create_directory_on(&client, &create_path(InodeId::ROOT, "top"), 0).await;
        let first = create_directory_on(&client, &create_path(top, 0), 0).await;
        let second = create_directory_on(&client, &create_path(top, 1), 1).await;
        (top, [first, second])
    });
    let quota_bytes = (seed % 2 == 1).then_some(capacity_bytes / 3);
    quota_bytes.map(|bytes| limit_bytes(&mut cluster, top, bytes));
    let check_account = |cluster: &mut Cluster| {
        cluster.run_for(Duration::from_secs(2));
        let usage = wait_for_status(cluster, |_| true).usage;
        let used_bytes = usage.get_used_bytes();
        assert!(used_bytes <= capacity_bytes / 100 * 96, "{usage:?}");
        let statistics =
            cluster.run_on_client(0, async |client| client.get_space_statistics().await);
        assert_eq!(statistics.free_bytes, capacity_bytes - used_bytes);
        if let Some(bytes) = quota_bytes {
            assert!(limit_bytes(cluster, top, bytes).bytes <= bytes);
        }
        used_bytes
    };
    let deleted_bytes = capacity_bytes as usize / 5;
    write_files(&mut cluster, &[deleted_bytes]);
    remove_file(&mut cluster, deleted_bytes);
    let mut reservations: [Vec<Reservation>; WORKER_COUNT] = Default::default();
    for (round, limits) in [(seed % 40, 1), (10_000, 6)].into_iter().enumerate() {
        let tasks = Vec::from_iter((0..WORKER_COUNT).map(|index| {
            let worker_seed = (2 * seed + round as u64) * WORKER_COUNT as u64 + index as u64;
            cluster.spawn_on_client(index % 2, move |client| {
                run_calls(client, directories[index / 2], worker_seed, limits)
            })
        }));
        for (task, reservations) in tasks.into_iter().zip(&mut reservations) {
            reservations.extend(cluster.wait_for_task("the calls", task));
        }
        // The file may have left the trash, or no longer fit.
        if round as u64 == seed / 2 % 2 {
            drop(restore_name(&mut cluster, None));
        }
        let used_bytes = check_account(&mut cluster);
        let min_bytes = quota_bytes.unwrap_or(capacity_bytes) / 100 * 85;
        assert!(
            round == 0 || used_bytes > min_bytes,
            "used_bytes={used_bytes}"
        );
    }
    let tasks = Vec::from_iter((0..).zip(reservations).map(|(index, reservations)| {
        cluster.spawn_on_client(index % 2, move |_| fill_reservations(reservations))
    }));
    for task in tasks {
        cluster.wait_for_task("the reserved writes", task);
    }
    check_account(&mut cluster);
    let report = cluster.run_on_admin(Auditor::check_filesystem);
    assert_eq!(report.errors, [""; 0]);
}

#[test]
fn accepted_and_reserved_bytes_commit_after_random_calls_at_a_limit() {
    for seed in [2, 13, 24, 35, 124, 414].map(|seed| seed + get_seed()) {
        println!("seed {seed}");
        run_seed(seed);
    }
}

#[test]
fn appends_of_two_mounts_share_one_reservation() {
    const RECORD_COUNT: u64 = 16;
    let (mut cluster, [outer, _, inner]) = start_cluster(1);
    limit_bytes(&mut cluster, outer, RECORD_COUNT * RECORD_BYTES);
    let inode = cluster.run_on_client(0, async move |client| {
        let file = create_file(&client, inner, "log").await;
        let reservation = file.change_range(0, RECORD_COUNT * RECORD_BYTES, false, false);
        reservation.await.unwrap();
        file.close().await.unwrap();
        file.get_cached_attributes().inode
    });
    let tasks = [0, 1].map(|index| {
        cluster.spawn_on_client(index, async move |client| {
            let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
            let count = write_records(&file, true, 1000).await;
            assert_eq!(file.write(WritePosition::Append, &[1]).await, EXCEEDED);
            count
        })
    });
    let counts = tasks.map(|task| cluster.wait_for_task("the appender", task));
    assert_eq!(counts[0] + counts[1], RECORD_COUNT, "{counts:?}");
}
