# Possible violation: ^the size was 8192 after the exit, and is 0 now$
# Bug: K606
"""A killed truncation that waits in a leader does not take effect after its process has exited.

It waits for the writes of a paused mount, and its own mount is cut off before the kill. The control
has no partition.
"""

import os
import signal

from harness.calls import wait_until
from harness.files import write_file
from harness.killed_calls import kill_child, start_call
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster) -> str | None:
    path, paused_path, third_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(paused_path, b"." * 8192)
    descriptor = os.open(path, os.O_WRONLY)
    cluster.send_signal("mount-1", signal.SIGSTOP)
    pid = start_call(os.ftruncate, descriptor, 0)
    if not IS_CONTROL:
        cluster.network.isolate_mount("mount-0")
    kill_child(pid)
    size_bytes = os.path.getsize(third_path)
    cluster.send_signal("mount-1", signal.SIGCONT)
    has_changed = wait_until(lambda: os.path.getsize(third_path) != size_bytes, 3)
    cluster.network.remove_partitions()
    if has_changed:
        return f"the size was {size_bytes} after the exit, and is {os.path.getsize(third_path)} now"
    return None


run_scenario(check_cluster, nodes=5, mounts=3, shards=1, has_network_faults=True)
