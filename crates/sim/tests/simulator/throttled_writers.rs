//! A user whose sustained writes must leave the writable segments to another user (K510).

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use shinglefs_client::{Access, ChangeKind, Client, File, PAGE_BYTES, WritePosition};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::share::Requester;
use shinglefs_rpc::run_for_requester;
use shinglefs_sim::Cluster;
use shinglefs_sim::files::{create_path, describe_inode, remove_path, write_file};
use shinglefs_zone::DeviceGeometry;
use tokio::time::{sleep, timeout};

use crate::fixture::{
    STRIPE_BYTES, create_options_without_trash, get_log_level, get_seed, measure_duration,
};

const JOB: Option<Requester> = Some(Requester::with_default_weight(1000));
const COMPETITOR: Option<Requester> = Some(Requester::with_default_weight(1001));
const MOUNT_COUNT: usize = 4;
const FILES_PER_SEGMENT: usize = 4;
const MAX_CALL_DURATION: Duration = Duration::from_millis(1500);

/// Returns a cluster whose cleaner is slow, and frees a quarter of each victim.
fn start_cluster() -> Cluster {
    let mut options = create_options_without_trash();
    (options.client_count, options.shard_count) = (MOUNT_COUNT, 1);
    (options.data_drives_per_node, options.log_level) = (2, get_log_level());
    options.data_geometry = DeviceGeometry {
        zone_count: 48,
        zone_size_bytes: 128 << 10,
        max_open_zone_count: 32,
    };
    options.client.write_buffer_bytes = 20 * STRIPE_BYTES;
    options.is_audited = false;
    options.adjust_node_options = |options| {
        options.metadata.trash_retention = Duration::ZERO;
        options.maintenance.cleaner_memory_bytes = 3 * STRIPE_BYTES;
    };
    let mut cluster = Cluster::start(get_seed(), options);
    let write_job_files = async |client: Client| {
        let (content, mut garbage_paths) =
            (vec![1; 31 * STRIPE_BYTES / FILES_PER_SEGMENT], Vec::new());
        for burst_index in 0..88 {
            let get_path = |index| create_path(InodeId::ROOT, format!("{burst_index}-{index}"));
            let paths = Vec::from_iter((0..FILES_PER_SEGMENT).map(get_path));
            let writes = paths.iter().map(|path| write_file(&client, path, &content));
            try_join_all(writes).await.unwrap();
            garbage_paths.push(get_path(0));
        }
        for path in garbage_paths {
            remove_path(&client, &path, false).await.unwrap();
        }
    };
    cluster.run_on_client(0, |client| run_for_requester(JOB, write_job_files(client)));
    let latency = Duration::from_millis(40);
    cluster.network.set_latency(latency..=latency);
    // A leader may hand over now, and its successor knows no earlier paced writes.
    cluster.run_for(Duration::from_secs(10));
    let write_bursts = async |client: Client| {
        for index in 0..6 {
            let path = create_path(InodeId::ROOT, format!("checkpoint-{index}"));
            (write_file(&client, &path, &vec![1; 30 * STRIPE_BYTES]).await).unwrap();
            sleep(Duration::from_secs(1)).await;
        }
    };
    cluster.run_on_client(0, |client| run_for_requester(JOB, write_bursts(client)));
    cluster
}

/// Returns a file to which a task of the mount writes without a pause.
fn start_competitor(cluster: &mut Cluster, mount_index: usize) -> Arc<File> {
    let file = Arc::new(cluster.run_on_client(mount_index, async move |client| {
        let inode = describe_inode(&create_path(InodeId::ROOT, format!("bulk-{mount_index}")));
        client.create_file(inode, Access::ReadWrite).await.unwrap()
    }));
    let (written_file, content) = (file.clone(), vec![2; STRIPE_BYTES / 4]);
    let write_continuously = async move {
        for offset in (0..).step_by(content.len()) {
            let position = WritePosition::At(offset);
            written_file.write(position, &content).await.unwrap();
        }
    };
    cluster.spawn_on_client(mount_index, |_| {
        run_for_requester(COMPETITOR, write_continuously)
    });
    file
}

async fn write_back_page(client: &Client) {
    let inode = describe_inode(&create_path(InodeId::ROOT, "mapped"));
    let file = client.create_file(inode, Access::ReadWrite).await.unwrap();
    let range = 0..PAGE_BYTES as u64;
    file.change_range(0, range.end, false, true).await.unwrap();
    file.fill_pages(range.clone(), || u64::MAX).await.unwrap();
    let change = file.begin_change(ChangeKind::WriteBack, range);
    file.write_pages(&change, 0, &[4; PAGE_BYTES]).await;
}

#[test]
fn throttle_delays_writes_and_neither_their_flush_nor_another_user_of_the_mount() {
    let mut cluster = start_cluster();
    let files = Vec::from_iter((0..MOUNT_COUNT).map(|index| start_competitor(&mut cluster, index)));
    for (index, file) in files.iter().cloned().enumerate() {
        cluster.run_for(Duration::from_secs(8));
        let flush_duration = measure_duration(&mut cluster, |cluster| {
            cluster.run_on_client(index, async move |_| file.flush().await.unwrap());
        });
        let job_duration = measure_duration(&mut cluster, |cluster| {
            let write = move |client: Client| async move {
                let path = create_path(InodeId::ROOT, format!("job-{index}"));
                (write_file(&client, &path, &vec![3; 2 * STRIPE_BYTES]).await).unwrap();
            };
            cluster.run_on_client(index, |client| run_for_requester(JOB, write(client)));
        });
        assert!(
            flush_duration.max(job_duration) <= MAX_CALL_DURATION,
            "mount {index}: flush_duration={flush_duration:?}, job_duration={job_duration:?}"
        );
    }
    assert!(cluster.observer.get_event_count("AdmitStripe") > 0);

    // The upgrade of a mount ends the writes that wait.
    let file = files[0].clone();
    let write = move |client: Client| async move {
        let write = async {
            // An allowance covers the first of these at most.
            for _ in 0..3 {
                let content = vec![2; STRIPE_BYTES];
                file.write(WritePosition::At(0), &content).await.unwrap();
            }
        };
        let mut write = std::pin::pin!(write);
        // K863: each write-back names the same user, whoever has stored its bytes.
        let write_back = timeout(MAX_CALL_DURATION, write_back_page(&client));
        let results = tokio::join!(biased; timeout(MAX_CALL_DURATION, &mut write), write_back);
        assert!(matches!(results, (Err(_), Ok(()))), "{results:?}");
        let _suspension = client.suspend_admission();
        timeout(MAX_CALL_DURATION, write).await.unwrap();
    };
    cluster.run_on_client(0, |client| run_for_requester(COMPETITOR, write(client)));
}
