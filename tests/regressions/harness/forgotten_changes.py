"""Makes a shard forget the changes of a file while another mount has buffered writes to it."""

import os
import signal
import time
from collections.abc import Callable

from harness.cluster import Cluster
from harness.files import write_file

# A shard remembers 65,536 ranges, and more while they are under 5 s old.
RANGE_COUNT, RETENTION_SECONDS = 70_000, 5


def run_forgotten_change(cluster: Cluster, change: Callable[[], None], is_forgotten: bool) -> None:
    """Pause the first mount during `change`, which the second mount makes below its root."""
    cluster.send_signal("mount-0", signal.SIGSTOP)
    try:
        change()
        descriptor = os.open(f"{cluster.mounts[1]}/filler", os.O_WRONLY | os.O_CREAT)
        for index in range(RANGE_COUNT if is_forgotten else 1):
            os.pwrite(descriptor, b"f", 2 * index)
        os.close(descriptor)
        time.sleep(RETENTION_SECONDS + 1)
        write_file(f"{cluster.mounts[1]}/filler", b"f", flags=0)
    finally:
        cluster.send_signal("mount-0", signal.SIGCONT)
