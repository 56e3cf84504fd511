//! Lifetime inference on the deletion patterns of real workloads.

use rand::{Rng, SeedableRng};
use shinglefs_protocol::file::{LIFETIME_XATTR, SetXattr, XattrPrecondition};
use shinglefs_protocol::segment::Lifetime;

use super::*;

struct Tree {
    shard: TestShard,
    lease: SegmentLease,
}

impl Tree {
    fn new() -> Self {
        let mut shard = TestShard::new(ShardId::ROOT);
        Self {
            lease: shard.create_segment(),
            shard,
        }
    }

    fn create_directory(&mut self, parent: InodeId, name: &str) -> InodeId {
        self.shard
            .create_inode(parent, name, FileKind::Directory)
            .unwrap()
            .attributes
            .inode
    }

    fn write_file(&mut self, parent: InodeId, name: &str) -> Lifetime {
        let entry = self
            .shard
            .create_inode(parent, name, FileKind::Regular)
            .unwrap();
        let extent = build_extent(self.lease.segment, 0, 0, 100);
        self.shard
            .commit_extent(self.lease, entry.attributes.inode, extent, false)
            .unwrap();
        entry.lifetime
    }
}

#[test]
fn checkpoint_tree_becomes_short_and_reverts_when_deletions_stop() {
    for interval_seconds in [20, 1200] {
        let mut tree = Tree::new();
        let run = tree.create_directory(InodeId::ROOT, "run");
        let mut directories = Vec::new();
        for step in 0..40 {
            directories.push(tree.create_directory(run, &step.to_string()));
            let lifetime = tree.write_file(directories[step], "rank");
            assert!(step < 6 || lifetime == Lifetime::Short, "step {step}");
            if let Some(old_step) = step.checked_sub(3).filter(|old_step| old_step % 5 != 0) {
                tree.shard
                    .remove_entry(directories[old_step], "rank", false);
                tree.shard.remove_entry(run, &old_step.to_string(), true);
            }
            tree.shard.time.seconds += interval_seconds;
        }
        assert_eq!(tree.write_file(InodeId::ROOT, "corpus"), Lifetime::Long);
        tree.shard.time.seconds += 4 * 3600;
        assert_eq!(tree.write_file(run, "final"), Lifetime::Long);
    }
}

#[test]
fn directory_of_rotated_files_becomes_short() {
    let mut tree = Tree::new();
    for step in 0..30 {
        let lifetime = tree.write_file(InodeId::ROOT, &step.to_string());
        assert!(step < 12 || lifetime == Lifetime::Short, "step {step}");
        if step >= 3 {
            tree.shard
                .remove_entry(InodeId::ROOT, &(step - 3).to_string(), false);
        }
        tree.shard.time.seconds += 600;
    }
}

#[test]
fn randomly_churned_directory_stays_long() {
    for hot_probability in [0.0, 0.9] {
        let mut generator = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut tree = Tree::new();
        (0..100).for_each(|index| _ = tree.write_file(InodeId::ROOT, &index.to_string()));
        for _ in 0..3000 {
            tree.shard.time.seconds += 1;
            let file_count = if generator.random_bool(hot_probability) {
                10
            } else {
                100
            };
            let name = generator.random_range(0..file_count).to_string();
            tree.shard.remove_entry(InodeId::ROOT, &name, false);
            assert_eq!(tree.write_file(InodeId::ROOT, &name), Lifetime::Long);
        }
    }
}

#[test]
fn xattr_overrides_inference_and_is_inherited() {
    let mut tree = Tree::new();
    let request = SetXattr {
        inode: InodeId::ROOT,
        name: LIFETIME_XATTR.into(),
        value: Some("short".into()),
        precondition: XattrPrecondition::None,
    };
    tree.shard.mutate::<()>(Change::SetXattr(request)).unwrap();
    let directory = tree.create_directory(InodeId::ROOT, "directory");
    tree.shard.time.seconds += 86_400;
    assert_eq!(tree.write_file(directory, "file"), Lifetime::Short);
}
