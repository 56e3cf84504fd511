//! The memory limit of this process's control group, in version 1 or 2.

use std::path::Path;

use procfs::ProcessCGroup;
use procfs::process::{MountInfo, Process};

/// Returns the lowest limit of the group and of those of its ancestors that are mounted.
pub fn read_memory_limit_bytes() -> Option<u64> {
    let process = Process::myself().ok()?;
    find_lowest_limit(&process.cgroups().ok()?.0, &process.mountinfo().ok()?.0)
}

fn find_lowest_limit(groups: &[ProcessCGroup], mounts: &[MountInfo]) -> Option<u64> {
    let limits = (groups.iter())
        .flat_map(|group| mounts.iter().filter_map(|mount| read_limit(group, mount)));
    limits.min()
}

/// Returns `None` unless `mount` shows the hierarchy of `group`, and has a limit for it.
fn read_limit(group: &ProcessCGroup, mount: &MountInfo) -> Option<u64> {
    let has_memory_controller = group.controllers.iter().any(|name| name == "memory");
    let file_name = match mount.fs_type.as_str() {
        "cgroup2" if group.hierarchy == 0 => "memory.max",
        "cgroup" if has_memory_controller => "memory.limit_in_bytes",
        _ => return None,
    };
    let relative_path = Path::new(&group.pathname).strip_prefix(&mount.root).ok()?;
    let read_file = |directory: &Path| {
        let path = mount.mount_point.join(directory).join(file_name);
        std::fs::read_to_string(path).ok()?.trim().parse().ok()
    };
    relative_path.ancestors().filter_map(read_file).min()
}

#[cfg(test)]
mod tests {
    use procfs::{FromBufRead, ProcessCGroups};

    use super::*;

    #[test]
    fn lowest_limit_of_group_and_ancestors_applies() {
        let directory = tempfile::tempdir().unwrap();
        for (path, content) in [
            ("slice/memory.max", "3000\n"),
            ("slice/job/memory.max", "max\n"),
            ("slice/job/step/memory.max", "4000\n"),
            ("slice/other/memory.max", "1000\n"),
            ("memory.limit_in_bytes", "7000\n"),
            ("slice/memory.limit_in_bytes", "5000\n"),
        ] {
            let path = directory.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, content).unwrap();
        }
        for (group, mount_root, filesystem_type, expected) in [
            ("0::/slice/job/step", "/", "cgroup2", Some(3000)),
            ("0::/slice/other", "/", "cgroup2", Some(1000)),
            ("0::/", "/", "cgroup2", None),
            ("4:memory:/slice/job", "/", "cgroup", Some(5000)),
            ("4:memory:/container", "/container", "cgroup", Some(7000)),
            ("3:cpu:/slice", "/", "cgroup", None),
        ] {
            let groups = ProcessCGroups::from_buf_read(group.as_bytes()).unwrap();
            let path = directory.path().display();
            let line = format!("2 1 0:3 {mount_root} {path} rw - {filesystem_type} none rw");
            let actual = find_lowest_limit(&groups.0, &[MountInfo::from_line(&line).unwrap()]);
            assert_eq!(actual, expected, "{group}");
        }
    }
}
