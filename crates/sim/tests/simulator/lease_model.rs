//! Checks range leases against a model of each byte of one file, with a model of each mount's page cache.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_client::{
    Access, ChangeKind, Client, File, PAGE_BYTES, PageInvalidator, WritePosition,
};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::SetAttributes;
use shinglefs_sim::files::{create_path, describe_inode, read_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::time::{sleep, timeout};

use crate::metadata_drives::{ROOT_GROUP, list_voters};

const MOUNT_COUNT: usize = 3;
const PAGE_COUNT: usize = 4;
const MAX_SIZE_BYTES: usize = PAGE_COUNT * PAGE_BYTES;

struct Page {
    content: Vec<u8>,
    is_dirty: bool,
}

/// One mount's handle. As in the kernel, a fill and a cached write keep an absent page locked until their
/// reply, and an invalidation waits for each page in turn.
struct Mount {
    client: Client,
    file: File,
    pages: [tokio::sync::Mutex<Option<Page>>; PAGE_COUNT],
    size_bytes: Arc<AtomicU64>,
}

fn to_offsets(range: &Range<usize>) -> Range<u64> {
    range.start as u64..range.end as u64
}

impl PageInvalidator for Mount {
    fn drop_pages(
        self: Arc<Self>,
        range: Range<u64>,
        may_be_locked: bool,
    ) -> BoxFuture<'static, ()> {
        let invalidation = tokio::spawn(async move { self.evict_pages(range).await });
        Box::pin(async move {
            match may_be_locked {
                true => drop(timeout(Duration::from_millis(200), invalidation).await),
                false => invalidation.await.unwrap(),
            }
        })
    }
}

impl Mount {
    async fn evict_pages(&self, range: Range<u64>) {
        for (index, page) in self.pages.iter().enumerate() {
            let offset = (index * PAGE_BYTES) as u64;
            if range.start < offset + PAGE_BYTES as u64 && offset < range.end {
                let mut page = page.lock().await;
                if let Some(Page { content, .. }) = page.take().filter(|page| page.is_dirty) {
                    let size_bytes = self.size_bytes.load(Ordering::Relaxed);
                    let end = size_bytes.min(offset + PAGE_BYTES as u64);
                    let change = self.file.begin_change(ChangeKind::WriteBack, offset..end);
                    let content = &content[..(end - offset) as usize];
                    self.file.write_pages(&change, offset, content).await;
                }
            }
        }
    }

    /// Stores `byte` at `offset` through a mapping. Returns the byte that was there.
    async fn swap_byte(&self, offset: usize, byte: u8) -> u8 {
        let mut page = self.pages[offset / PAGE_BYTES].lock().await;
        if page.is_none() {
            let start = (offset - offset % PAGE_BYTES) as u64;
            let range = start..start + PAGE_BYTES as u64;
            let _lease = self.file.lease_pages(range.clone()).await;
            let get_size = || self.size_bytes.load(Ordering::Relaxed);
            let mut content = self
                .file
                .fill_pages(range, get_size)
                .await
                .unwrap()
                .concat();
            content.resize(PAGE_BYTES, 0);
            let is_dirty = false;
            *page = Some(Page { content, is_dirty });
        }
        let page = page.as_mut().unwrap();
        page.is_dirty = true;
        std::mem::replace(&mut page.content[offset % PAGE_BYTES], byte)
    }

    async fn write_directly(&self, position: WritePosition, range: Range<usize>, byte: u8) {
        let (offsets, data) = (to_offsets(&range), vec![byte; range.len()]);
        self.evict_pages(offsets.clone()).await;
        let lease = self
            .file
            .lease_write(position, data.len() as u64, None)
            .await;
        let change = self.file.begin_change(ChangeKind::Direct, offsets.clone());
        change.wait_for_predecessors().await;
        (self.file.write_leased(lease, position, data.into()).await).unwrap();
        change.mark_visible();
        self.size_bytes.fetch_max(offsets.end, Ordering::Relaxed);
        self.evict_pages(offsets).await;
    }

    /// `range` is a part of one page, which the kernel has evicted without notice.
    async fn write_to_absent_page(&self, range: Range<usize>, byte: u8) {
        let (offsets, position) = (to_offsets(&range), WritePosition::At(range.start as u64));
        let page = &self.pages[range.start / PAGE_BYTES];
        let _page = loop {
            self.evict_pages(offsets.clone()).await;
            if let page = page.lock().await
                && page.is_none()
            {
                break page;
            }
        };
        let lease = (self.file).lease_write(position, range.len() as u64, Some(offsets));
        let data = vec![byte; range.len()].into();
        (self.file.write_leased(lease.await, position, data).await).unwrap();
    }

    async fn truncate_file(&self, size_bytes: usize) {
        self.evict_pages(0..u64::MAX).await;
        let changes = SetAttributes {
            inode: self.file.get_cached_attributes().inode,
            size_bytes: Some(size_bytes as u64),
            ..SetAttributes::default()
        };
        self.client.set_attributes(changes).await.unwrap();
        self.size_bytes.store(size_bytes as u64, Ordering::Relaxed);
    }
}

/// Client 0 creates the file.
fn start_mounts(seed: u64) -> (Cluster, Vec<Arc<Mount>>) {
    let options = ClusterOptions {
        client_count: MOUNT_COUNT,
        ..ClusterOptions::default()
    };
    let (mut cluster, size_bytes) = (Cluster::start(seed, options), Arc::<AtomicU64>::default());
    let mut mounts = Vec::<Arc<Mount>>::new();
    for index in 0..MOUNT_COUNT {
        let inode = (mounts.first()).map(|mount| mount.file.get_cached_attributes().inode);
        let size_bytes = size_bytes.clone();
        mounts.push(cluster.run_on_client(index, async move |client| {
            let new_inode = describe_inode(&create_path(InodeId::ROOT, "file"));
            let file = match inode {
                Some(inode) => client.open_file(inode, Access::ReadWrite).await,
                None => client.create_file(new_inode, Access::ReadWrite).await,
            };
            let mount = Arc::new(Mount {
                client,
                file: file.unwrap(),
                pages: Default::default(),
                size_bytes,
            });
            let invalidator = Arc::downgrade(&mount);
            mount.file.set_page_invalidator(invalidator);
            mount
        }));
    }
    (cluster, mounts)
}

/// Restarts the leader, or isolates one mount for less than its session lasts.
fn inject_fault(cluster: &mut Cluster, generator: &mut ChaCha8Rng) {
    if generator.random_bool(0.5) {
        let leader = list_voters(cluster, ROOT_GROUP)[0];
        cluster.start_node(leader);
    } else {
        let index = cluster.options.node_count + generator.random_range(0..MOUNT_COUNT);
        cluster.network.isolate_host(&cluster.hosts[index].name);
        cluster.run_for(Duration::from_millis(generator.random_range(0..8000)));
        cluster.network.heal_partitions();
    }
}

fn assert_content(cluster: &mut Cluster, mounts: Vec<Arc<Mount>>, expected: &[u8], seed: u64) {
    for (index, mount) in mounts.into_iter().enumerate() {
        cluster.run_on_client(index, async move |_| {
            mount.evict_pages(0..u64::MAX).await;
            mount.file.close().await.unwrap();
        });
    }
    let path = create_path(InodeId::ROOT, "file");
    let actual = cluster.run_on_client(0, async move |client| read_file(&client, &path).await);
    let actual = actual.unwrap();
    let offset = (actual.iter().zip(expected)).position(|(left, right)| left != right);
    assert_eq!(
        (actual.len(), offset),
        (expected.len(), None),
        "seed {seed}"
    );
}

fn list_seeds() -> Range<u64> {
    0..std::env::var("SHINGLEFS_SEED_COUNT").map_or(3, |count| count.parse().unwrap())
}

#[test]
fn unsynchronized_calls_of_all_mounts_take_effect_in_their_order() {
    for seed in list_seeds() {
        let (mut cluster, mounts) = start_mounts(seed);
        let (mut generator, mut model) = (ChaCha8Rng::seed_from_u64(seed), Vec::<u8>::new());
        let mut appender = 0;
        for step in 0..200 {
            let (index, byte) = (generator.random_range(0..MOUNT_COUNT), step + 1);
            let (mount, size_bytes) = (mounts[index].clone(), model.len());
            let start = generator.random_range(0..MAX_SIZE_BYTES);
            let range = start..MAX_SIZE_BYTES.min(start + generator.random_range(1..3000));
            // No lease orders the stores of two mounts, so each has its own bytes.
            let stored_offset = start - start % MOUNT_COUNT + index;
            match generator.random_range(0..40) {
                0 => inject_fault(&mut cluster, &mut generator),
                1..3 => {
                    model.resize(start, 0);
                    cluster.run_on_client(index, async move |_| mount.truncate_file(start).await);
                }
                3..6 => {
                    model[start.min(size_bytes)..range.end.min(size_bytes)].fill(0);
                    cluster.run_on_client(index, async move |_| {
                        mount.evict_pages(to_offsets(&range)).await;
                        let (offset, length_bytes) = (start as u64, range.len() as u64);
                        let hole = mount.file.change_range(offset, length_bytes, true, false);
                        hole.await.unwrap();
                    });
                }
                6..11 if size_bytes + 100 <= MAX_SIZE_BYTES => {
                    // Nor does one order their appends.
                    let earlier = mounts[appender].clone();
                    if appender != index {
                        cluster.run_on_client(appender, async move |_| {
                            earlier.file.flush().await.unwrap()
                        });
                    }
                    appender = index;
                    model.resize(size_bytes + 100, byte);
                    cluster.run_on_client(index, async move |_| {
                        let range = size_bytes..size_bytes + 100;
                        mount
                            .write_directly(WritePosition::Append, range, byte)
                            .await
                    });
                }
                11..28 if stored_offset < size_bytes => {
                    let expected = std::mem::replace(&mut model[stored_offset], byte);
                    let swap = async move |_| mount.swap_byte(stored_offset, byte).await;
                    let actual = cluster.run_on_client(index, swap);
                    assert_eq!(actual, expected, "seed {seed}, step {step}");
                }
                _ => {
                    model.resize(size_bytes.max(range.end), 0);
                    model[range.clone()].fill(byte);
                    let position = WritePosition::At(start as u64);
                    cluster.run_on_client(index, async move |_| {
                        mount.write_directly(position, range, byte).await
                    });
                }
            }
        }
        assert_content(&mut cluster, mounts, &model, seed);
    }
}

#[test]
fn concurrent_writes_and_stores_to_shared_pages_neither_deadlock_nor_lose_bytes() {
    const TASK_COUNT: usize = 2 * MOUNT_COUNT;
    const SLOT_BYTES: usize = 256;
    for seed in list_seeds() {
        let (mut cluster, mounts) = start_mounts(seed);
        let (creator, model) = (
            mounts[0].clone(),
            Arc::new(Mutex::new(vec![0; MAX_SIZE_BYTES])),
        );
        cluster.run_on_client(0, async move |_| {
            creator.truncate_file(MAX_SIZE_BYTES).await
        });
        let tasks = Vec::from_iter((0..TASK_COUNT).map(|task_index| {
            let (mount, model) = (mounts[task_index % MOUNT_COUNT].clone(), model.clone());
            let mut generator = ChaCha8Rng::seed_from_u64(seed << 8 | task_index as u64);
            cluster.spawn_on_client(task_index % MOUNT_COUNT, async move |_| {
                for byte in 1..=60 {
                    let row = generator.random_range(0..MAX_SIZE_BYTES / SLOT_BYTES / TASK_COUNT);
                    let start = (row * TASK_COUNT + task_index) * SLOT_BYTES;
                    let (range, position) =
                        (start..start + SLOT_BYTES, WritePosition::At(start as u64));
                    match generator.random_range(0..5) {
                        0 => mount.write_directly(position, range.clone(), byte).await,
                        1 => mount.write_to_absent_page(range.clone(), byte).await,
                        kind => {
                            if kind == 2 {
                                mount.evict_pages(to_offsets(&range)).await;
                            }
                            let expected = std::mem::replace(&mut model.lock()[start], byte);
                            assert_eq!(mount.swap_byte(start, byte).await, expected, "seed {seed}");
                            continue;
                        }
                    }
                    model.lock()[range].fill(byte);
                    sleep(Duration::from_millis(generator.random_range(0..20))).await;
                }
            })
        }));
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..2 {
            cluster.run_for(Duration::from_millis(generator.random_range(0..1000)));
            inject_fault(&mut cluster, &mut generator);
        }
        for task in tasks {
            cluster.wait_for_task("the writes and stores of one task", task);
        }
        assert_content(&mut cluster, mounts, &model.lock(), seed);
    }
}
