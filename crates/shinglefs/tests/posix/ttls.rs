//! The kernel's cache of directories in frequent use. Mount 2 changes them.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, XattrFlags};
use rustix::io::Errno;

use crate::fixture::{BINARY_PATH, Workspace, get_errno, repeat_during, wait_until};
use crate::mount::Mount;
use crate::permissions::run_as_user;

const ROUND_COUNT: u32 = 10;

/// Returns how often this thread has slept.
fn count_sleeps() -> Result<u64> {
    let status = fs::read_to_string("/proc/thread-self/status")?;
    let find_count = |line| str::strip_prefix(line, "voluntary_ctxt_switches:");
    let count = status.lines().find_map(find_count).context("no count")?;
    Ok(count.trim().parse()?)
}

/// Returns the number of `write` calls of the mount's worker.
pub fn count_replies(mount: &Mount) -> Result<u64> {
    let text = fs::read_to_string(format!("/proc/{}/io", mount.get_pid().as_raw_pid()))?;
    let count = text.lines().find_map(|line| line.strip_prefix("syscw: "));
    Ok(count.context("no count")?.parse()?)
}

/// Repeats `run_call` until it has needed no reply of the mount.
pub fn wait_until_cached(mut run_call: impl FnMut() -> Result<()>) -> Result<()> {
    wait_until("the kernel answers a call", || {
        (0..20).try_for_each(|_| run_call())?;
        let sleep_count = count_sleeps()?;
        (0..4).try_for_each(|_| run_call())?;
        Ok(count_sleeps()? == sleep_count)
    })
}

pub fn cache_path(path: &Path) -> Result<()> {
    Ok((0..50).try_for_each(|_| fs::metadata(path).map(drop))?)
}

/// Returns a mount that also caches attributes, and the test's directory on it.
pub fn start_caching_mount(workspace: &Workspace) -> Result<(Mount, PathBuf)> {
    let mount = workspace.start_mount(toml::toml! { cache_attributes = true })?;
    let root = mount.path.join(workspace.name);
    Ok((mount, root))
}

pub fn busy_path_needs_no_lookups_by_default(workspace: &Workspace) -> Result<()> {
    const TTL: Duration = Duration::from_millis(16);
    let (mount, parent) = (&workspace.mounts[0], File::open(workspace.get_path(0, ""))?);
    for depth in [1, 20] {
        let path = vec!["a"; depth as usize].join("/");
        fs::create_dir_all(workspace.get_path(0, &path))?;
        let stat_path = || rustix::fs::statat(&parent, &path, AtFlags::empty()).map(drop);
        wait_until("a stat needs one request for each directory", || {
            let mut min_duration = Duration::MAX;
            for _ in 0..50 {
                let start_time = Instant::now();
                stat_path()?;
                min_duration = min_duration.min(start_time.elapsed());
            }
            let initial_count = count_replies(mount)?;
            stat_path()?;
            let reply_count = count_replies(mount)? - initial_count;
            assert!(reply_count > depth, "attributes are cached: {reply_count}");
            // On an emulated CPU, the names of a long path expire before its next walk.
            let is_host_slow = depth > 1 && min_duration > TTL;
            Ok(reply_count <= (3 * depth).div_ceil(2) || is_host_slow)
        })?;
    }
    Ok(())
}

pub fn cached_name_ends_with_rename_or_removal(workspace: &Workspace) -> Result<()> {
    let (_mount, root) = start_caching_mount(workspace)?;
    for round in 0..24 {
        let name = format!("a/{round}");
        let path = [&root, &workspace.get_path(0, "")][round / 2 % 2].join(&name);
        let changed_path = [&path, &workspace.get_path(2, &name)][round % 2].clone();
        fs::create_dir_all(path.join("child"))?;
        cache_path(&path.join("child"))?;
        match round % 3 {
            0 => fs::rename(&changed_path, changed_path.with_extension("moved"))?,
            1 => fs::remove_dir(changed_path.join("child"))?,
            _ => {
                let mut command = Command::new(BINARY_PATH);
                let output = command
                    .args(["tree", "remove"])
                    .arg(changed_path)
                    .output()?;
                ensure!(output.status.success(), "{output:?}");
            }
        }
        let actual = get_errno(fs::metadata(path.join("child")));
        assert_eq!(actual, Some(Errno::NOENT), "round {round}");
    }
    Ok(())
}

pub fn local_rename_does_not_carry_ttl_to_new_name(workspace: &Workspace) -> Result<()> {
    for round in 0..ROUND_COUNT {
        let get_path = |mount, parent| workspace.get_path(mount, format!("{parent}/{round}"));
        fs::create_dir(get_path(0, "a"))?;
        cache_path(&get_path(0, "a"))?;
        fs::rename(get_path(0, "a"), get_path(0, "b"))?;
        fs::remove_dir(get_path(2, "b"))?;
        assert_eq!(
            get_errno(fs::metadata(get_path(0, "b"))),
            Some(Errno::NOENT)
        );
    }
    Ok(())
}

pub fn cached_attributes_follow_each_change(workspace: &Workspace) -> Result<()> {
    let (_mount, root) = start_caching_mount(workspace)?;
    let (path, remote_path) = (root.join("b"), workspace.get_path(2, "b"));
    for round in 0..ROUND_COUNT {
        wait_until_cached(|| Ok(fs::metadata(&path).map(drop)?))?;
        fs::set_permissions(&remote_path, Permissions::from_mode(0o700 + round))?;
        assert_eq!(fs::metadata(&path)?.mode() & 0o777, 0o700 + round);
        wait_until_cached(|| Ok(fs::metadata(&path).map(drop)?))?;
        // The kernel does not know that this call changes the directory.
        let old_time = fs::metadata(&path)?.modified()?;
        let file = rustix::fs::open(
            &path,
            rustix::fs::OFlags::TMPFILE | rustix::fs::OFlags::WRONLY,
            rustix::fs::Mode::RUSR,
        )?;
        let (name, value) = (shinglefs_protocol::file::LINK_XATTR, round.to_string());
        rustix::fs::fsetxattr(file, name, value.as_bytes(), XattrFlags::empty())?;
        assert!(fs::metadata(&path)?.modified()? > old_time);
    }
    Ok(())
}

/// The mode stays the same.
pub fn cached_access_ends_with_change_of_acl(workspace: &Workspace) -> Result<()> {
    let (_mount, root) = start_caching_mount(workspace)?;
    let (path, remote_path) = (root.join("a"), workspace.get_path(2, "a"));
    fs::create_dir(path.join("child"))?;
    let set_user_bits = |user_bits: u16| {
        let user = crate::permissions::USER_ID;
        let entries = [
            (1, 7, !0),
            (2, user_bits, user),
            (4, 5, !0),
            (16, 5, !0),
            (32, 0, !0),
        ];
        let mut value = 2_u32.to_le_bytes().to_vec();
        for (tag, bits, id) in entries {
            value.extend([u16::to_le_bytes(tag), bits.to_le_bytes()].concat());
            value.extend(id.to_le_bytes());
        }
        let name = "system.posix_acl_access";
        rustix::fs::setxattr(&remote_path, name, &value, XattrFlags::empty())
    };
    let search = || run_as_user(&|| fs::metadata(path.join("child")).map(drop));
    for _ in 0..ROUND_COUNT {
        set_user_bits(5)?;
        cache_path(&path.join("child"))?;
        assert_eq!(search()?, None);
        set_user_bits(0)?;
        assert_eq!(search()?, Some(Errno::ACCESS));
    }
    Ok(())
}

/// The shard of at least one directory has inode numbers that differ from its node ids.
pub fn lookup_keeps_inode_number_of_cached_directory(workspace: &Workspace) -> Result<()> {
    let (_mount, root) = start_caching_mount(workspace)?;
    for path in ["a", "b"].map(|name| root.join(name)) {
        let directory = File::open(&path)?;
        let expected = directory.metadata()?.ino();
        let flags = rustix::fs::AtFlags::STATX_DONT_SYNC;
        let look_up = || {
            let status =
                rustix::fs::statx(rustix::fs::CWD, &path, flags, rustix::fs::StatxFlags::INO);
            assert_eq!(status?.stx_ino, expected);
            Ok(())
        };
        repeat_during(look_up, || {
            for _ in 0..1000 {
                assert_eq!(directory.metadata()?.ino(), expected);
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// Without a `GETATTR` between them, the two lookups resemble those of a rename.
pub fn moved_file_opens_in_cached_directory(workspace: &Workspace) -> Result<()> {
    let (_mount, root) = start_caching_mount(workspace)?;
    let (old_path, new_path) = (root.join("a/old"), root.join("b/new"));
    let keep_cached = || Ok(fs::metadata(root.join("b/.")).map(drop)?);
    repeat_during(keep_cached, || {
        let parent = File::open(root.join("b"))?;
        for _ in 0..ROUND_COUNT {
            fs::write(workspace.get_path(2, "a/old"), "content")?;
            let flags = rustix::fs::AtFlags::STATX_DONT_SYNC;
            rustix::fs::statx(
                rustix::fs::CWD,
                &old_path,
                flags,
                rustix::fs::StatxFlags::INO,
            )?;
            fs::rename(
                workspace.get_path(2, "a/old"),
                workspace.get_path(2, "b/new"),
            )?;
            let flags = rustix::fs::OFlags::PATH;
            let file = rustix::fs::openat(&parent, "new", flags, rustix::fs::Mode::empty())?;
            // An alias cannot be opened.
            let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file));
            assert_eq!(fs::read(path)?, b"content");
            fs::remove_file(&new_path)?;
        }
        Ok(())
    })
}
