# Bug: K63
"""After a lazy unmount, an unknown caller's read of a shortened file must not end in zeros."""

from harness.libc import LIBC, MNT_DETACH
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario
from harness.shortened_files import check_reads, open_readers


def check_cluster(cluster):
    readers = open_readers(cluster.mounts[0], mount := start_isolated_mount(cluster))
    assert LIBC.umount2(mount.encode(), MNT_DETACH) == 0
    return check_reads(cluster.mounts[0], readers)


run_scenario(check_cluster, drive_size="64MiB", nodes=5, mounts=1)
