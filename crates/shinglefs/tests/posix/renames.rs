//! What `rename` and `link` publish.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Barrier;

use anyhow::Result;
use rustix::io::Errno;

use crate::fixture::{
    MOUNT_COUNT, Workspace, generate_bytes, get_errno, map_shared, run_threads, wait_until,
};

/// The lookups put the directory's name and attributes into the kernel's cache.
pub fn change_of_directory_in_frequent_use_is_visible_at_once(workspace: &Workspace) -> Result<()> {
    let get_path = |mount, round: u32| workspace.get_path(mount, format!("a/{round}"));
    fs::create_dir(get_path(0, 0))?;
    for round in 0..20 {
        // Mount 1 reads, and makes every second change itself.
        let mount = round as usize % 2;
        (0..100).try_for_each(|_| fs::metadata(get_path(1, round)).map(drop))?;
        assert_eq!(
            get_errno(fs::metadata(get_path(1, round + 1))),
            Some(Errno::NOENT)
        );
        fs::set_permissions(
            get_path(mount, round),
            Permissions::from_mode(0o700 + round),
        )?;
        assert_eq!(
            fs::metadata(get_path(1, round))?.mode() & 0o777,
            0o700 + round
        );
        fs::rename(get_path(mount, round), get_path(mount, round + 1))?;
        assert_eq!(
            get_errno(fs::metadata(get_path(1, round))),
            Some(Errno::NOENT)
        );
    }
    Ok(())
}

pub fn rename_and_link_publish_buffered_writes(workspace: &Workspace) -> Result<()> {
    let get_path = |name| workspace.get_path(0, name);
    let mut file = workspace.open_writable(0, "a/temporary")?;
    file.set_len(6)?;
    file.write_all(b"one")?;
    fs::hard_link(get_path("a/temporary"), get_path("b/linked"))?;
    assert_eq!(fs::read(workspace.get_path(1, "b/linked"))?, b"one\0\0\0");
    file.write_all(b"two")?;
    fs::rename(get_path("a/temporary"), get_path("b/renamed"))?;
    assert_eq!(fs::read(workspace.get_path(1, "b/renamed"))?, b"onetwo");
    assert_eq!(fs::metadata(workspace.get_path(2, "b/linked"))?.nlink(), 2);
    Ok(())
}

/// One file is created in the tree, and one file and one directory are moved into it while open.
pub fn directory_rename_publishes_buffered_writes(workspace: &Workspace) -> Result<()> {
    let rename =
        |source, target| fs::rename(workspace.get_path(0, source), workspace.get_path(0, target));
    fs::create_dir_all(workspace.get_path(0, "a/temporary/nested"))?;
    fs::create_dir(workspace.get_path(0, "b/directory"))?;
    let files = ["a/temporary/nested/file", "b/file", "b/directory/file"]
        .map(|name| workspace.open_writable(0, name));
    rename("b/file", "a/temporary/file")?;
    rename("b/directory", "a/temporary/directory")?;
    let files = files.into_iter().collect::<Result<Vec<_>, _>>()?;
    for mut file in &files {
        file.write_all(b"content")?;
    }
    rename("a/temporary", "b/final")?;
    for name in ["nested/file", "file", "directory/file"] {
        let path = workspace.get_path(1, "b/final").join(name);
        assert_eq!(fs::read(path)?, b"content", "{name}");
    }
    Ok(())
}

/// A round fails if the write is committed in the background first.
pub fn directory_rename_leaves_other_files_buffered(workspace: &Workspace) -> Result<()> {
    let mut file = workspace.open_writable(0, "a/unrelated")?;
    let [old_path, new_path] = ["b/old", "b/new"].map(|name| workspace.get_path(0, name));
    let mut size_bytes = 0;
    wait_until("a rename leaves the write uncommitted", || {
        fs::create_dir(&old_path)?;
        file.sync_data()?;
        size_bytes += file.write(b"x")? as u64;
        fs::rename(&old_path, &new_path)?;
        Ok(fs::metadata(workspace.get_path(1, "a/unrelated"))?.len() < size_bytes)
    })
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Store,
    Unmap,
    Close,
}

pub fn rename_and_link_publish_stores_to_mapping(workspace: &Workspace) -> Result<()> {
    use Step::{Close, Store, Unmap};
    let orders: [&[Step]; 6] = [
        &[Store, Unmap, Close],
        &[Store, Close, Unmap],
        &[Close, Store, Unmap],
        &[Store, Unmap],
        &[Close, Store],
        &[Store],
    ];
    let cases = orders
        .iter()
        .flat_map(|steps| [0, 1, 2].map(|method| (steps, method)));
    for (seed, (steps, method)) in (0..).zip(cases) {
        let content = generate_bytes(seed, 300_001);
        let get_path = |mount, name| workspace.get_path(mount, format!("a/{seed}/{name}"));
        for name in ["old", "new"] {
            fs::create_dir_all(get_path(0, name))?;
        }
        let file = File::create_new(get_path(0, "old/file"))?;
        file.set_len(content.len() as u64)?;
        let (mut mapping, mut file) = (Some(map_shared(&file)?), Some(file));
        for step in *steps {
            match step {
                Store => mapping
                    .as_mut()
                    .expect("it is mapped")
                    .copy_from_slice(&content),
                Unmap => drop(mapping.take()),
                Close => drop(file.take()),
            }
        }
        match method {
            0 => fs::rename(get_path(0, "old/file"), get_path(0, "new/file"))?,
            1 => fs::hard_link(get_path(0, "old/file"), get_path(0, "new/file"))?,
            _ => fs::rename(get_path(0, "old"), get_path(0, "new"))?,
        }
        let is_complete = fs::read(get_path(1, "new/file"))? == content;
        assert!(is_complete, "steps {steps:?}, method {method}");
    }
    Ok(())
}

/// A change of the file ends its leases for a while, so that a rename can pass another's lookup.
pub fn concurrent_renames_of_one_name_have_one_winner(workspace: &Workspace) -> Result<()> {
    race_renames(workspace, |source, _| fs::write(source, "x"))
}

pub fn concurrent_renames_of_hard_link_have_one_winner(workspace: &Workspace) -> Result<()> {
    race_renames(workspace, |source, target| {
        fs::write(target, "")?;
        fs::write(source, "")?;
        fs::hard_link(source, source.with_extension("link"))
    })
}

fn race_renames(
    workspace: &Workspace,
    create_files: fn(&Path, &Path) -> io::Result<()>,
) -> Result<()> {
    const ROUND_COUNT: usize = 150;
    let barrier = Barrier::new(MOUNT_COUNT);
    let results = run_threads(MOUNT_COUNT, |mount| {
        let run_round = |round| {
            let get_path = |name| workspace.get_path(mount, format!("a/{name}{round}"));
            if mount == 0 {
                create_files(&get_path("source"), &get_path("target"))
                    .expect("the source is created");
            }
            barrier.wait();
            // Spreads the lookups over the duration of the winner's rename.
            std::thread::sleep(std::time::Duration::from_micros(
                (mount * round * 20) as u64,
            ));
            get_errno(fs::rename(get_path("source"), get_path("target")))
        };
        Ok(Vec::from_iter((0..ROUND_COUNT).map(run_round)))
    })?;
    for round in 0..ROUND_COUNT {
        let count_results = |errno| {
            results
                .iter()
                .filter(|errnos| errnos[round] == errno)
                .count()
        };
        let actual = [None, Some(Errno::NOENT)].map(count_results);
        assert_eq!(actual, [1, MOUNT_COUNT - 1], "round {round}");
    }
    Ok(())
}

/// Each call looks the file up under its old name last, as the first half of a `rename` does.
pub fn calls_work_on_file_that_other_mount_moved(workspace: &Workspace) -> Result<()> {
    let calls: [fn(&Path) -> io::Result<()>; 7] = [
        // This is how glibc implements `lchmod`.
        |path| {
            let file = File::options()
                .read(true)
                .custom_flags(libc::O_PATH)
                .open(path)?;
            let descriptor_path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
            fs::set_permissions(descriptor_path, Permissions::from_mode(0o700))
        },
        |path| fs::write(path, "content"),
        |path| fs::read(path).map(|content| assert_eq!(content, b"content")),
        |path| fs::set_permissions(path, Permissions::from_mode(0o600)),
        |path| fs::metadata(path).map(|file| assert_eq!(file.permissions().mode(), 0o100_600)),
        |path| {
            let link_path = path.with_extension("link");
            fs::hard_link(path, &link_path).and_then(|()| fs::remove_file(link_path))
        },
        |path| fs::remove_file(path),
    ];
    let get_path = |mount, index| workspace.get_path(mount, format!("a/{index}"));
    fs::write(get_path(1, 0), "")?;
    for (index, call) in calls.into_iter().enumerate() {
        fs::metadata(get_path(0, index))?;
        fs::rename(get_path(1, index), get_path(1, index + 1))?;
        call(&get_path(0, index + 1))?;
    }
    assert_eq!(fs::read_dir(workspace.get_path(1, "a"))?.count(), 0);
    Ok(())
}
