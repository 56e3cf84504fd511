//! Leases and their recalls. The clock is paused, so the durations are those of the protocol.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use shinglefs_protocol::file::{CreateLink, SetAttributes};
use shinglefs_protocol::lease::{
    DIRECTORY_LEASE_MARGIN, DIRECTORY_RENEWAL_DURATION, RENEWAL_DURATION,
};
use shinglefs_protocol::{InodeId, ShardId};
use shinglefs_zone::TimingModel;
use tokio::time::{Instant, sleep};

use crate::fixture::{Mount, TestCluster, convert_name};

const ROOT: InodeId = InodeId::ROOT;
const DIRECTORY_DURATION: Duration =
    DIRECTORY_RENEWAL_DURATION.saturating_add(DIRECTORY_LEASE_MARGIN);
const FILE_CHANGES: [&str; 7] = [
    "chmod", "remove", "rename", "move", "replace", "create", "link",
];
const DIRECTORY_CHANGES: &[&str] = FILE_CHANGES.split_at(6).0;

/// `inode` is named `old` in `parent`, on shard 0. `other_parent` is on shard 1, and has an `old` too.
struct Tree {
    parent: InodeId,
    other_parent: InodeId,
    inode: InodeId,
    is_directory: bool,
}

impl Tree {
    /// The inodes are directories on `directory_shard`, or else files.
    async fn create(cluster: &TestCluster, mount: &Mount, directory_shard: Option<u16>) -> Self {
        let create_parent = async |shard| {
            let name = cluster.environment.generate_u64().to_string();
            let parent = mount.create_directory(ROOT, &name, shard).await.unwrap();
            let inode = match directory_shard {
                Some(shard) => mount.create_directory(parent, "old", shard).await.unwrap(),
                None => mount.create_file(parent, "old").await,
            };
            (parent, inode)
        };
        let ((parent, inode), (other_parent, _)) = (create_parent(0).await, create_parent(1).await);
        // The participants finish.
        sleep(Duration::from_millis(200)).await;
        Self {
            parent,
            other_parent,
            inode,
            is_directory: directory_shard.is_some(),
        }
    }

    async fn apply_change(&self, mount: &Mount, change: &str) -> Duration {
        let (start, old, inode) = (Instant::now(), (self.parent, "old"), self.inode);
        let result = match change {
            "chmod" => {
                let request = SetAttributes {
                    inode,
                    mode: Some(0o700),
                    ..SetAttributes::default()
                };
                mount.sessions.mutate(request).await.map(drop)
            }
            "remove" => {
                mount
                    .remove_entry(self.parent, "old", self.is_directory)
                    .await
            }
            "rename" => mount.rename_entry(old, (self.parent, "new")).await,
            "move" => mount.rename_entry(old, (self.other_parent, "new")).await,
            "replace" => mount.rename_entry((self.other_parent, "old"), old).await,
            "create" => mount
                .create_directory(self.parent, "new", 0)
                .await
                .map(drop),
            "link" => {
                let request = CreateLink {
                    parent: self.other_parent,
                    name: convert_name("new"),
                    inode,
                };
                mount.sessions.mutate(request).await.map(drop)
            }
            _ => unreachable!("{change}"),
        };
        result.unwrap();
        start.elapsed()
    }

    /// Returns one leased fact about the tree as `mount` sees it.
    async fn read_fact(&self, mount: &Mount, index: usize) -> String {
        let leases = mount.sessions.leases();
        let find_target = async |name| {
            format!(
                "{:?}",
                mount
                    .look_up(self.parent, name)
                    .await
                    .map(|found| found.target)
            )
        };
        match index {
            0 => match leases.find_attributes(self.inode) {
                Some(found) => Ok(found),
                None => leases.fetch_attributes(self.inode).await,
            }
            .map_or_else(
                |error| error.to_string(),
                |found| format!("{:?}", (found.mode, found.link_count)),
            ),
            1 => find_target("old").await,
            2 => find_target("new").await,
            3 => format!("{:?}", leases.list_directory(self.parent).await),
            _ => format!("{:?}", leases.list_directory(self.inode).await),
        }
    }

    fn list_fact_indexes(&self) -> std::ops::Range<usize> {
        0..4 + usize::from(self.is_directory)
    }

    async fn read_facts(&self, mount: &Mount) -> Vec<String> {
        join_all(
            self.list_fact_indexes()
                .map(|index| self.read_fact(mount, index)),
        )
        .await
    }

    /// Returns the facts, after which `mount` knows them without a request.
    async fn lease_facts(&self, mount: &Mount) -> Vec<String> {
        let facts = self.read_facts(mount).await;
        assert_eq!(self.read_facts(mount).now_or_never().as_ref(), Some(&facts));
        facts
    }

    /// Checks that whatever `holders` answer without a request is what a new mount sees.
    async fn verify_caches(&self, cluster: &TestCluster, holders: &[&Mount]) -> Vec<String> {
        let cached: Vec<_> = (holders.iter())
            .flat_map(|holder| self.list_fact_indexes().map(move |index| (holder, index)))
            .filter_map(|(holder, index)| {
                Some((index, self.read_fact(holder, index).now_or_never()?))
            })
            .collect();
        let expected = self
            .read_facts(&cluster.create_mount("verifier").await)
            .await;
        for (index, fact) in cached {
            assert_eq!(fact, expected[index], "fact {index}");
        }
        expected
    }
}

fn list_cases() -> impl Iterator<Item = (Option<u16>, &'static str)> {
    let directory_cases = (0..2).flat_map(|shard| {
        DIRECTORY_CHANGES
            .iter()
            .map(move |change| (Some(shard), *change))
    });
    (FILE_CHANGES
        .map(|change| (None, change))
        .into_iter()
        .chain(directory_cases))
    .inspect(|case| println!("{case:?}"))
}

#[tokio::test(start_paused = true)]
async fn change_recalls_live_holders_within_twice_its_uncontended_time() {
    let cluster = TestCluster::start_with_timing(1, Some(TimingModel::for_hard_disk(1))).await;
    cluster
        .network
        .set_latency(Duration::from_millis(1)..=Duration::from_millis(1));
    let mounts = join_all(["a", "b", "c", "d"].map(|name| cluster.create_mount(name))).await;
    for (shard, change) in list_cases() {
        let tree = Tree::create(&cluster, &mounts[0], shard).await;
        let uncontended = tree.apply_change(&mounts[0], change).await;
        let tree = Tree::create(&cluster, &mounts[0], shard).await;
        let facts = join_all(mounts.iter().map(|mount| tree.lease_facts(mount))).await;
        let contended = tree.apply_change(&mounts[0], change).await;
        assert_ne!(
            tree.verify_caches(&cluster, &Vec::from_iter(&mounts)).await,
            facts[0]
        );
        println!("{uncontended:?} without holders, {contended:?} with");
        assert!(contended <= 2 * uncontended);
    }
}

#[tokio::test(start_paused = true)]
async fn silent_holder_delays_a_change_only_until_its_renewal_ends() {
    let cluster = TestCluster::start(2).await;
    let (mount, holder) = (
        cluster.create_mount("mount").await,
        cluster.create_mount("holder").await,
    );
    for (shard, change) in list_cases() {
        let tree = Tree::create(&cluster, &mount, shard).await;
        tree.lease_facts(&holder).await;
        cluster.network.isolate_host("holder");
        let duration = tree.apply_change(&mount, change).await;
        tree.verify_caches(&cluster, &[&holder]).await;
        let is_kernel_affected = tree.is_directory && change != "create";
        let expected = if is_kernel_affected {
            DIRECTORY_DURATION
        } else {
            RENEWAL_DURATION
        };
        assert!(
            (expected..expected * 11 / 10).contains(&duration),
            "{duration:?}"
        );
        cluster.network.heal_host("holder");
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_holder_delays_no_change() {
    let cluster = TestCluster::start(2).await;
    let mount = cluster.create_mount("mount").await;
    for (index, (shard, change)) in list_cases().enumerate() {
        let [holder_name, successor_name] = ["old", "new"].map(|name| format!("{name}-{index}"));
        let holder = cluster.create_mount(&holder_name).await;
        let successor = cluster.create_mount(&successor_name).await;
        let tree = Tree::create(&cluster, &mount, shard).await;
        tree.lease_facts(&holder).await;
        cluster.network.isolate_host(&holder_name);
        let (_, replacements) = (successor.sessions)
            .replace_sessions(&[holder.sessions.mount_id()], &Default::default());
        join_all(replacements.into_values()).await;
        let duration = tree.apply_change(&mount, change).await;
        assert!(duration < RENEWAL_DURATION / 5, "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn idle_holder_delays_nothing_and_keeps_its_unchanged_leases() {
    let cluster = TestCluster::start(3).await;
    let (mount, holder) = (
        cluster.create_mount("mount").await,
        cluster.create_mount("holder").await,
    );
    let unchanged = Tree::create(&cluster, &mount, None).await;
    let facts = unchanged.lease_facts(&holder).await;
    for (shard, change) in list_cases() {
        let tree = Tree::create(&cluster, &mount, shard).await;
        tree.lease_facts(&holder).await;
        sleep(Duration::from_millis(500)).await;
        assert!(tree.apply_change(&mount, change).await < RENEWAL_DURATION / 5);
        for directory in [tree.parent, tree.other_parent] {
            holder.get_attributes(directory).await.unwrap();
        }
        assert_eq!(
            unchanged.read_facts(&holder).now_or_never().as_ref(),
            Some(&facts)
        );
        tree.verify_caches(&cluster, &[&holder]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn new_leader_outlasts_the_renewals_of_its_predecessor_and_voids_its_leases() {
    for (shard, expected) in [(None, RENEWAL_DURATION), (Some(0), DIRECTORY_DURATION)] {
        let cluster = TestCluster::start(4).await;
        let (mount, holder) = (
            cluster.create_mount("mount").await,
            cluster.create_mount("holder").await,
        );
        let tree = Tree::create(&cluster, &mount, shard).await;
        tree.lease_facts(&holder).await;
        let replace_leader = cluster
            .replace_leader(ShardId::ROOT)
            .map(|()| Instant::now());
        let (start, _) = tokio::join!(replace_leader, tree.apply_change(&mount, "rename"));
        // `replace_leader` polls every 20 ms.
        assert!(start.elapsed() + Duration::from_millis(20) >= expected);
        holder.get_attributes(ROOT).await.unwrap();
        holder.get_attributes(ROOT).await.unwrap();
        tree.verify_caches(&cluster, &[&holder]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn mkdir_of_an_existing_directory_does_not_recall_its_name() {
    let cluster = TestCluster::start(5).await;
    let (mount, holder) = (
        cluster.create_mount("mount").await,
        cluster.create_mount("holder").await,
    );
    let tree = Tree::create(&cluster, &mount, Some(0)).await;
    tree.lease_facts(&holder).await;
    mount
        .create_directory(tree.parent, "old", 0)
        .await
        .unwrap_err();
    assert!(holder.look_up(tree.parent, "old").now_or_never().is_some());
}

#[tokio::test(start_paused = true)]
async fn change_through_a_second_link_is_visible() {
    let cluster = TestCluster::start(6).await;
    let (mount, holder) = (
        cluster.create_mount("mount").await,
        cluster.create_mount("holder").await,
    );
    let tree = Tree::create(&cluster, &mount, None).await;
    let request = CreateLink {
        parent: ROOT,
        name: convert_name("link"),
        inode: tree.inode,
    };
    mount.sessions.mutate(request).await.unwrap();
    tree.read_facts(&holder).await;
    mount.remove_entry(ROOT, "link", false).await.unwrap();
    tree.verify_caches(&cluster, &[&holder]).await;
}

#[tokio::test(start_paused = true)]
async fn directory_moves_outlast_a_silent_holder_together() {
    let cluster = TestCluster::start(7).await;
    let (mount, holder) = (
        cluster.create_mount("mount").await,
        cluster.create_mount("holder").await,
    );
    let trees = join_all((0..5).map(|_| Tree::create(&cluster, &mount, Some(0)))).await;
    join_all(trees.iter().map(|tree| tree.lease_facts(&holder))).await;
    cluster.network.isolate_host("holder");
    for duration in join_all(trees.iter().map(|tree| tree.apply_change(&mount, "move"))).await {
        assert!(duration < 2 * DIRECTORY_DURATION, "{duration:?}");
    }
}

/// A kernel sends the lookups and creates of one directory in turn. Each create waits for at most the
/// flush in progress and its own.
#[tokio::test(start_paused = true)]
async fn creates_of_a_checkpoint_share_their_flushes() {
    let cluster = TestCluster::start_with_timing(8, Some(TimingModel::for_hard_disk(1))).await;
    let names = Vec::from_iter((0..64).map(|index| format!("mount-{index}")));
    let mounts = join_all(names.iter().map(|name| cluster.create_mount(name))).await;
    let directory = mounts[0].create_directory(ROOT, "step", 1).await.unwrap();
    let start = Instant::now();
    let create_files = async |(mount, name): (&Mount, &String)| {
        for rank in 0..8 {
            let name = format!("{name}-{rank}");
            mount.look_up(directory, &name).await.unwrap_err();
            mount.create_file(directory, &name).await;
        }
    };
    join_all(mounts.iter().zip(&names).map(create_files)).await;
    println!("{:?}", start.elapsed());
    assert!(start.elapsed() < Duration::from_millis(100));
}
