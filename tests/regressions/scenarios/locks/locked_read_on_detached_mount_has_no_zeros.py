# Bug: K63
"""After a lazy unmount, a locked read of a shortened file ends in zeros."""

from harness.libc import LIBC, MNT_DETACH
from harness.scenario import run_scenario
from harness.seccomp import disable_fsopen
from harness.shortened_files import check_reads, open_readers


def check_cluster(cluster):
    readers = open_readers(*cluster.mounts)
    assert LIBC.umount2(cluster.mounts[1].encode(), MNT_DETACH) == 0
    return check_reads(cluster.mounts[0], readers)


disable_fsopen()
run_scenario(check_cluster, drive_size="64MiB", nodes=5)
