//! Descriptors of what mount 2 has moved. Only mount 0 can tell its callers apart.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

use anyhow::Result;
use rustix::fs::FlockOperation::NonBlockingLockExclusive;
use rustix::fs::flock;
use rustix::io::Errno;

use crate::fixture::Workspace;

fn get_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

pub fn parent_and_lock_follow_moved_directory(workspace: &Workspace) -> Result<()> {
    for (mount, first_step) in [0, 1]
        .into_iter()
        .flat_map(|mount| [0, 1, 2].map(|step| (mount, step)))
    {
        let get_paths = |index| {
            ["a/old", "b/new"]
                .map(|name| workspace.get_path(index, format!("{name}{mount}{first_step}/job")))
        };
        let ([old_path, new_path], [source, target]) = (get_paths(mount), get_paths(2));
        fs::create_dir_all(&source)?;
        fs::create_dir_all(&target)?;
        let directory = File::open(&old_path)?;
        flock(&directory, NonBlockingLockExclusive)?;
        fs::rename(source, &target)?;
        for step in first_step..first_step + 3 {
            match step % 3 {
                0 => {
                    let actual = fs::metadata(get_descriptor_path(&directory).join(".."))?;
                    assert_eq!(actual.ino(), fs::metadata(target.join(".."))?.ino());
                }
                1 => assert!(!fs::exists(&old_path)?),
                _ => assert_eq!(
                    flock(File::open(&new_path)?, NonBlockingLockExclusive),
                    Err(Errno::AGAIN)
                ),
            }
            assert_eq!(fs::read_link(get_descriptor_path(&directory))?, new_path);
        }
    }
    Ok(())
}

pub fn path_descriptor_of_moved_file_can_be_reopened(workspace: &Workspace) -> Result<()> {
    for (mount, name) in [(0, "a/new"), (1, "a/new"), (1, "b/new")] {
        fs::write(workspace.get_path(2, "a/old"), "content")?;
        fs::metadata(workspace.get_path(mount, "a/old"))?;
        fs::rename(workspace.get_path(2, "a/old"), workspace.get_path(2, name))?;
        let file = File::options()
            .read(true)
            .custom_flags(libc::O_PATH)
            .open(workspace.get_path(mount, name))?;
        assert_eq!(fs::read(get_descriptor_path(&file))?, b"content");
    }
    Ok(())
}
