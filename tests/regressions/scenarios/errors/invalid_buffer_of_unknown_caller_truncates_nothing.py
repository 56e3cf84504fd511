# Bug: K43
"""On a mount in its own pid namespace, an io_submit from an invalid address truncates another
mount's bytes. Older kernels do that only with O_DIRECT, which the mount handles.
"""

import os

from harness.files import read_file, write_file
from harness.libc import write_asynchronously
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario


def check_cluster(cluster):
    descriptor = os.open(f"{start_isolated_mount(cluster)}/file", os.O_WRONLY | os.O_CREAT)
    write_file(path := f"{cluster.mounts[0]}/file", b"synced")
    assert write_asynchronously(descriptor, 4096, 1, 0) == "EFAULT"
    return None if read_file(path) == b"synced" else "the synced bytes are gone"


run_scenario(check_cluster, nodes=5, mounts=1)
