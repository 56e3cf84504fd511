//! Names, attributes and listings across mounts and shards.

use std::collections::BTreeSet;
use std::ffi::{CString, OsStr};
use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, chown, symlink};
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags, RenameFlags, XattrFlags};
use rustix::io::Errno;

use crate::fixture::{MOUNT_COUNT, Workspace, get_errno, run_threads};
use crate::permissions::{GROUP_ID, USER_ID, run_as_user};

/// Mount 0 replaces a file and mounts 0 and 1 read it, until `run_disturbance` returns.
fn read_during_rename_over(
    workspace: &Workspace,
    run_disturbance: impl Fn() -> Result<()> + Sync,
) -> Result<()> {
    const FILE_BYTES: usize = 5000;
    fs::write(workspace.get_path(0, "a/current"), [0; FILE_BYTES])?;
    let is_finished = AtomicBool::new(false);
    run_threads(10, |index| {
        if index == 0 {
            let result = run_disturbance();
            is_finished.store(true, Ordering::Relaxed);
            return result;
        }
        let path = workspace.get_path(usize::from(index > 2), "a/current");
        for version in (0..=u8::MAX).cycle() {
            if is_finished.load(Ordering::Relaxed) {
                break;
            } else if index == 1 {
                let source = workspace.get_path(0, ["a/next", "b/next"][usize::from(version % 2)]);
                fs::write(&source, [version; FILE_BYTES])?;
                fs::rename(source, &path)?;
            } else {
                let content = fs::read(&path).with_context(|| format!("reader {index}"))?;
                ensure!(
                    content.len() == FILE_BYTES && content.iter().all(|byte| *byte == content[0]),
                    "reader {index} read an incomplete file of {} bytes",
                    content.len()
                );
            }
        }
        Ok(())
    })?;
    Ok(())
}

pub fn open_never_fails_during_rename_over(workspace: &Workspace) -> Result<()> {
    read_during_rename_over(workspace, || {
        std::thread::sleep(Duration::from_secs(2));
        Ok(())
    })
}

/// Each pause lets the shard delete a file that the kernel has looked up but not opened yet.
pub fn open_never_fails_during_rename_over_on_stalling_mount(workspace: &Workspace) -> Result<()> {
    read_during_rename_over(workspace, || {
        for run_time_us in [20_000, 500, 1000, 1500, 2000, 3000] {
            std::thread::sleep(Duration::from_micros(run_time_us));
            workspace.mounts[1].pause_process()?;
            std::thread::sleep(Duration::from_millis(1200));
            workspace.mounts[1].resume_process()?;
        }
        Ok(())
    })
}

pub fn anonymous_file_is_usable_and_linkable(workspace: &Workspace) -> Result<()> {
    let mut files = Vec::new();
    for _ in 0..2 {
        let flags = OFlags::TMPFILE | OFlags::RDWR;
        let mut file = File::from(rustix::fs::open(
            workspace.get_path(0, "a"),
            flags,
            Mode::RUSR,
        )?);
        file.write_all(b"content")?;
        file.set_permissions(Permissions::from_mode(0o600))?;
        assert_eq!(file.metadata()?.nlink(), 0);
        files.push(file);
    }
    assert_eq!(fs::read_dir(workspace.get_path(1, "a"))?.count(), 0);
    // Several garbage collections pass before the links and after the closes.
    std::thread::sleep(Duration::from_millis(1500));
    let names = ["a/linked", "b/linked"];
    for (file, name) in files.into_iter().zip(names) {
        rustix::fs::linkat(
            file,
            "",
            CWD,
            workspace.get_path(0, name),
            AtFlags::EMPTY_PATH,
        )?;
    }
    std::thread::sleep(Duration::from_millis(1500));
    for path in names.map(|name| workspace.get_path(1, name)) {
        let metadata = fs::metadata(&path)?;
        assert_eq!((metadata.nlink(), metadata.mode()), (1, 0o100600));
        assert_eq!(fs::read(path)?, b"content");
    }
    Ok(())
}

pub fn directory_moved_by_other_mount_can_be_moved_again(workspace: &Workspace) -> Result<()> {
    let rename = |mount, source, target| {
        fs::rename(
            workspace.get_path(mount, source),
            workspace.get_path(mount, target),
        )
    };
    fs::create_dir_all(workspace.get_path(0, "a/moved/child"))?;
    let handle = File::open(workspace.get_path(0, "a/moved"))?;
    rename(1, "a/moved", "b/moved")?;
    rename(0, "b/moved", "a/final")?;
    let metadata = fs::metadata(workspace.get_path(0, "a/final"))?;
    assert_eq!(metadata.ino(), handle.metadata()?.ino());
    rustix::fs::unlinkat(handle, "child", AtFlags::REMOVEDIR)?;
    assert!(!fs::exists(workspace.get_path(0, "a/final/child"))?);

    fs::create_dir(workspace.get_path(0, "a/cached"))?;
    assert!(fs::exists(workspace.get_path(0, "a/cached"))?);
    rename(0, "a/cached", "a/renamed")?;
    rename(1, "a/renamed", "a/again")?;
    assert!(!fs::exists(workspace.get_path(0, "a/renamed"))?);
    Ok(())
}

pub fn rename_flags_work_across_shards(workspace: &Workspace) -> Result<()> {
    let rename = |source, target, flags| {
        let [source, target] = [source, target].map(|name| workspace.get_path(0, name));
        rustix::fs::renameat_with(CWD, source, CWD, target, flags)
    };
    fs::write(workspace.get_path(1, "a/x"), "file")?;
    fs::create_dir(workspace.get_path(1, "b/y"))?;
    fs::write(workspace.get_path(1, "b/y/child"), "child")?;
    assert_eq!(
        rename("a/x", "b/y", RenameFlags::NOREPLACE),
        Err(Errno::EXIST)
    );
    rename("a/x", "b/y", RenameFlags::EXCHANGE)?;
    assert_eq!(fs::read(workspace.get_path(1, "a/x/child"))?, b"child");
    assert_eq!(fs::read(workspace.get_path(1, "b/y"))?, b"file");
    rename("b/y", "a/z", RenameFlags::NOREPLACE)?;
    assert!(!fs::exists(workspace.get_path(1, "b/y"))?);
    Ok(())
}

pub fn exclusive_create_has_one_winner(workspace: &Workspace) -> Result<()> {
    const ROUND_COUNT: usize = 40;
    let barrier = Barrier::new(MOUNT_COUNT);
    let results = run_threads(MOUNT_COUNT, |mount| {
        let run_round = |round| {
            let get_path = |name| workspace.get_path(mount, format!("{name}{round}"));
            barrier.wait();
            [
                get_errno(File::create_new(get_path("a/exclusive"))),
                get_errno(fs::create_dir(get_path("b/directory"))),
                get_errno(File::create(get_path("a/shared"))),
            ]
        };
        Ok((0..ROUND_COUNT).map(run_round).collect::<Vec<_>>())
    })?;
    for round in 0..ROUND_COUNT {
        let count_results = |operation: usize, errno| {
            let is_match = |errnos: &&Vec<[_; 3]>| errnos[round][operation] == errno;
            results.iter().filter(is_match).count()
        };
        let actual = [0, 1, 2].map(|operation| {
            [None, Some(Errno::EXIST)].map(|errno| count_results(operation, errno))
        });
        assert_eq!(actual, [[1, 2], [1, 2], [3, 0]], "round {round}");
    }
    Ok(())
}

fn create_entries(workspace: &Workspace, entry_count: usize) -> Result<BTreeSet<String>> {
    const THREAD_COUNT: usize = 12;
    let names: BTreeSet<_> = (0..entry_count).map(|i| format!("stable-{i}")).collect();
    run_threads(THREAD_COUNT, |index| {
        for name in names.iter().skip(index).step_by(THREAD_COUNT) {
            File::create(workspace.get_path(index % MOUNT_COUNT, "a").join(name))?;
        }
        Ok(())
    })?;
    Ok(names)
}

pub fn listing_returns_surviving_entries_once(workspace: &Workspace) -> Result<()> {
    // More entries than one page of the shard and one buffer of the C library hold.
    let expected = create_entries(workspace, 2200)?;
    let mut actual = Vec::new();
    for (index, entry) in fs::read_dir(workspace.get_path(0, "a"))?.enumerate() {
        actual.push(entry?.file_name().to_string_lossy().into_owned());
        if index % 8 == 0 {
            let get_path = |index| workspace.get_path(index % MOUNT_COUNT, format!("a/{index}"));
            File::create(get_path(index))?;
            if index % 16 == 8 {
                fs::remove_file(get_path(index - 8))?;
            }
        }
    }
    actual.sort();
    assert!(actual.windows(2).all(|pair| pair[0] != pair[1]));
    actual.retain(|name| name.starts_with("stable-"));
    assert!(actual.iter().eq(&expected));
    Ok(())
}

pub fn directory_stream_seeks_and_rewinds(workspace: &Workspace) -> Result<()> {
    let read_rest = |stream: &mut Dir| -> Result<Vec<(CString, i64)>> {
        let entries = stream.map(|entry| entry.map(|e| (e.file_name().into(), e.offset())));
        Ok(entries.collect::<Result<_, _>>()?)
    };
    create_entries(workspace, 200)?;
    let mut stream = Dir::new(File::open(workspace.get_path(0, "a"))?)?;
    let entries = read_rest(&mut stream)?;
    assert_eq!(entries.len(), 202);
    let removed_name = OsStr::from_bytes(entries[100].0.as_bytes());
    fs::remove_file(workspace.get_path(1, "a").join(removed_name))?;
    stream.seek(entries[100].1)?;
    assert_eq!(read_rest(&mut stream)?, entries[101..]);
    File::create(workspace.get_path(1, "a/new"))?;
    stream.rewind();
    let names = BTreeSet::from_iter(read_rest(&mut stream)?.into_iter().map(|entry| entry.0));
    assert!(names.len() == 202 && names.contains(c"new") && !names.contains(&entries[100].0));
    Ok(())
}

pub fn attributes_and_byte_names_reach_other_mount(workspace: &Workspace) -> Result<()> {
    let name = OsStr::from_bytes(b"\xff\xfe \n\x80");
    let get_path = |mount, directory| workspace.get_path(mount, directory).join(name);
    assert!(!fs::exists(get_path(1, "a"))?);
    File::create(get_path(0, "a"))?;
    rustix::fs::setxattr(get_path(0, "a"), "user.key", b"\0\xff", XattrFlags::CREATE)?;
    symlink(name, get_path(0, "b"))?;
    let fifo_path = workspace.get_path(0, "b/fifo");
    rustix::fs::mknodat(CWD, fifo_path, FileType::Fifo, Mode::RUSR, 0)?;

    let entry = fs::read_dir(workspace.get_path(1, "a"))?.next();
    assert_eq!(entry.context("the listing is empty")??.file_name(), name);
    let mut value = [0; 8];
    let length_bytes = rustix::fs::getxattr(get_path(1, "a"), "user.key", &mut value)?;
    assert_eq!(&value[..length_bytes], b"\0\xff");
    assert_eq!(fs::read_link(get_path(1, "b"))?, name);
    let metadata = fs::metadata(workspace.get_path(1, "b/fifo"))?;
    assert!(metadata.file_type().is_fifo() && metadata.mode() & 0o7777 == 0o400);
    Ok(())
}

pub fn permissions_apply_on_other_mount(workspace: &Workspace) -> Result<()> {
    let set_mode =
        |name, mode| fs::set_permissions(workspace.get_path(0, name), Permissions::from_mode(mode));
    let get_path = |name| workspace.get_path(1, name);
    chown(workspace.get_path(0, "a"), None, Some(GROUP_ID))?;
    set_mode("a", 0o3777)?;
    fs::write(workspace.get_path(0, "a/file"), "content")?;

    assert_eq!(run_as_user(&|| fs::create_dir(get_path("a/own")))?, None);
    let metadata = fs::metadata(workspace.get_path(2, "a/own"))?;
    let actual = (metadata.uid(), metadata.gid(), metadata.mode() & 0o2000);
    assert_eq!(actual, (USER_ID, GROUP_ID, 0o2000));
    let remove_file = || fs::remove_file(get_path("a/file"));
    assert_eq!(run_as_user(&remove_file)?, Some(Errno::PERM));
    let append = || (File::options().append(true).open(get_path("a/file"))?).write_all(b"more");
    let allocate = || {
        let file = File::options().write(true).open(get_path("a/file"))?;
        Ok(rustix::fs::fallocate(
            file,
            rustix::fs::FallocateFlags::empty(),
            0,
            100,
        )?)
    };
    let truncate = || File::create(get_path("a/file")).map(drop);
    for change_data in [&append as &(dyn Fn() -> _ + Sync), &allocate, &truncate] {
        for (group, mode, expected) in [
            (GROUP_ID, 0o4777, 0o777),
            (USER_ID, 0o6666, 0o2666),
            (GROUP_ID, 0o2666, 0o666),
        ] {
            chown(workspace.get_path(0, "a/file"), None, Some(group))?;
            set_mode("a/file", mode)?;
            assert_eq!(run_as_user(change_data)?, None);
            let actual = fs::metadata(workspace.get_path(2, "a/file"))?.mode();
            assert_eq!(actual & 0o7777, expected);
        }
    }
    set_mode("a/file", 0o644)?;
    assert_eq!(run_as_user(&append)?, Some(Errno::ACCESS));
    let read_file = || fs::read(get_path("a/file")).map(drop);
    assert_eq!(run_as_user(&read_file)?, None);
    let directory = File::open(get_path("a/own"))?;
    let change_mode = || directory.set_permissions(Permissions::from_mode(0o777));
    assert_eq!(run_as_user(&change_mode)?, None);
    chown(workspace.get_path(0, "a/own"), Some(0), None)?;
    assert_eq!(run_as_user(&change_mode)?, Some(Errno::PERM));
    set_mode("a", 0o700)?;
    assert_eq!(run_as_user(&read_file)?, Some(Errno::ACCESS));
    Ok(())
}

/// `tar` compares the change time after its `open` with that after its last read.
pub fn open_directory_has_times_of_completed_changes(workspace: &Workspace) -> Result<()> {
    for index in 0..5 {
        fs::metadata(workspace.get_path(0, "a"))?;
        fs::write(workspace.get_path(1, format!("a/{index}")), "")?;
        let actual = File::open(workspace.get_path(0, "a"))?.metadata()?;
        let expected = fs::metadata(workspace.get_path(1, "a"))?;
        assert_eq!(
            (actual.ctime(), actual.ctime_nsec()),
            (expected.ctime(), expected.ctime_nsec())
        );
    }
    Ok(())
}

pub fn open_directory_outlives_its_removal(workspace: &Workspace) -> Result<()> {
    for mount in [0, 1] {
        fs::create_dir(workspace.get_path(0, "a/removed"))?;
        let directory = File::open(workspace.get_path(0, "a/removed"))?;
        fs::remove_dir(workspace.get_path(mount, "a/removed"))?;
        assert_eq!(directory.metadata()?.nlink(), 0);
        directory.set_permissions(Permissions::from_mode(0o711))?;
        assert_eq!(directory.metadata()?.mode(), 0o40_711);
        directory.sync_all()?;
        Dir::new(directory.try_clone()?)?.try_for_each(|entry| entry.map(drop))?;
        assert_eq!(rustix::fs::flistxattr(&directory, &mut [0_u8; 8]), Ok(0));
        let actual = [
            get_errno(rustix::fs::statat(&directory, "name", AtFlags::empty())),
            get_errno(rustix::fs::openat(
                &directory,
                "name",
                OFlags::CREATE,
                Mode::RWXU,
            )),
            get_errno(rustix::fs::mkdirat(&directory, "name", Mode::RWXU)),
        ];
        assert_eq!(actual, [Some(Errno::NOENT); 3]);
    }
    Ok(())
}
