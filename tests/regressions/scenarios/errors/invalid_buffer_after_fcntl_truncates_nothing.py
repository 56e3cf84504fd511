# Possible violation: ^the synced bytes are gone$
# Bug: K43
"""On a mount in its own pid namespace, fcntl adds O_DIRECT to an O_RDWR descriptor. Its first
write has an invalid address, and truncates another mount's bytes.
"""

import fcntl
import os

from harness.files import read_file, write_file
from harness.libc import write_asynchronously
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario


def check_cluster(cluster):
    descriptor = os.open(f"{start_isolated_mount(cluster)}/file", os.O_RDWR | os.O_CREAT)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
    write_file(path := f"{cluster.mounts[0]}/file", b"synced")
    assert write_asynchronously(descriptor, 4096, 1, 0) == "EFAULT"
    return None if read_file(path) == b"synced" else "the synced bytes are gone"


run_scenario(check_cluster, nodes=5, mounts=1)
