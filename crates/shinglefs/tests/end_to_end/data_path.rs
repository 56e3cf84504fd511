//! Data that is written through one mount is read through another.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::sync::Barrier;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::{
    TIMEOUT, TestCluster, assert_content, assert_success, generate_content, save_file,
};

#[test]
fn checkpoint_of_512_ranks_reads_back_from_other_mounts() {
    const RANK_COUNT: usize = 512;
    const MOUNT_COUNT: usize = 8;
    const RANK_SIZE_BYTES: usize = 3_660_000;
    let cluster = TestCluster::start(12, MOUNT_COUNT);
    let get_path = |mount, rank| {
        cluster
            .mount_path(mount % MOUNT_COUNT)
            .join(format!("step/rank-{rank}"))
    };
    fs::create_dir(cluster.mount_path(0).join("step")).unwrap();
    let barrier = Barrier::new(RANK_COUNT);
    std::thread::scope(|scope| {
        for rank in 0..RANK_COUNT {
            let (barrier, path) = (&barrier, get_path(rank, rank));
            scope.spawn(move || {
                let content = generate_content(rank, RANK_SIZE_BYTES);
                barrier.wait();
                save_file(&path, &content);
            });
        }
    });
    assert_eq!(
        fs::read_dir(cluster.mount_path(1).join("step"))
            .unwrap()
            .count(),
        RANK_COUNT
    );
    std::thread::scope(|scope| {
        for mount in 0..MOUNT_COUNT {
            scope.spawn(move || {
                for rank in (mount..RANK_COUNT).step_by(MOUNT_COUNT) {
                    assert_content(
                        &get_path(mount + 1, rank),
                        &generate_content(rank, RANK_SIZE_BYTES),
                    );
                }
            });
        }
    });
    cluster.assert_consistent();
}

#[test]
fn fsynced_data_survives_sigkill_of_all_processes_and_loss_of_two_nodes() {
    const SIZES_BYTES: [usize; 6] = [0, 1, 4080, 70_000, 3_000_000, 21_000_000];
    let cluster = TestCluster::start(12, 2);
    let mut expected_files = Vec::new();
    // Nodes 0 and 1 vote in the cluster map's group, and 5 and 9 in the root shard's.
    for (round, lost_nodes) in [[0, 1], [5, 9]].into_iter().enumerate() {
        let directory = cluster.mount_path(0).join(round.to_string());
        fs::create_dir(&directory).unwrap();
        for (index, size_bytes) in SIZES_BYTES.into_iter().enumerate() {
            let (name, content) = (
                format!("{round}/{index}"),
                generate_content(10 * round + index, size_bytes),
            );
            save_file(
                &cluster.mount_path(0).join(&name),
                b"replaced by the next rename",
            );
            save_file(&cluster.mount_path(0).join(&name), &content);
            expected_files.push((name, content));
        }
        let (name, content) = (
            format!("{round}/open"),
            generate_content(10 * round + 9, 500_000),
        );
        let mut open_file = File::create(cluster.mount_path(0).join(&name)).unwrap();
        open_file.write_all(&content).unwrap();
        open_file.sync_data().unwrap();
        expected_files.push((name, content));

        (0..2).for_each(|mount| cluster.kill_mount(mount).unwrap());
        (0..12).for_each(|node| cluster.kill_node(node).unwrap());
        for node in lost_nodes {
            fs::remove_dir_all(cluster.get_node_directory(node)).unwrap();
        }
        cluster.start_missing_processes().unwrap();

        for (name, content) in &expected_files {
            assert_content(&cluster.mount_path(1).join(name), content);
        }
        assert_eq!(
            fs::read_dir(&directory).unwrap().count(),
            SIZES_BYTES.len() + 1
        );
        let admin = cluster.admin();
        admin
            .wait_for_status(TIMEOUT, |status| status.health == "healthy")
            .unwrap();
        cluster.assert_consistent();
    }
}

fn generate_tree(directory: &Path, depth: usize, generator: &mut ChaCha8Rng) {
    fs::create_dir(directory).unwrap();
    for index in 0..generator.random_range(0..12) {
        let size_bytes = 2f64.powf(generator.random_range(0.0..20.0)) as usize - 1;
        let content = generate_content(generator.random::<u32>() as usize, size_bytes);
        fs::write(directory.join(format!("fïle {index}.rs")), content).unwrap();
    }
    std::os::unix::fs::symlink("../missing target", directory.join("link")).unwrap();
    fs::write(directory.join("n".repeat(255)), "longest name").unwrap();
    for index in 0..depth {
        generate_tree(
            &directory.join(format!("directory-{index}")),
            depth - 1,
            generator,
        );
    }
}

#[test]
fn copied_tree_matches_from_other_mount() {
    let scratch = tempfile::tempdir().unwrap();
    let source = scratch.path().join("tree");
    generate_tree(&source, 4, &mut ChaCha8Rng::seed_from_u64(1));
    let cluster = TestCluster::start(12, 2);
    let run_tool = |program, options: &[&str], mount| {
        let destination = cluster.mount_path(mount).join("tree");
        assert_success(
            Command::new(program)
                .args(options)
                .args([&source, &destination])
                .output()
                .unwrap(),
        )
    };
    run_tool("cp", &["-r"], 0);
    run_tool("diff", &["-r", "--no-dereference"], 1);
    cluster.assert_consistent();
    fs::remove_dir_all(cluster.mount_path(1).join("tree")).unwrap();
    assert_eq!(fs::read_dir(cluster.mount_path(0)).unwrap().count(), 0);
    cluster.assert_consistent();
}
