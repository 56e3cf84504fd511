# Possible violation: ^fsync gave ok, and st_mtime_ns is 1000000001,
# Bug: K880
"""A `write` and another mount's later `utimensat` must apply in call order.

The first mount buffers a write and is paused until its session has expired. The second then sets
the modification time. The resumed mount commits the write, which changes that time, and no call
reports a conflict. --control resumes the mount after 2 s, so that the write commits first.
"""

import os
import signal

from harness.calls import Call, get_outcome
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

TIME_NS, TIMEOUT_SECONDS = 1_000_000_000, 60


def check_cluster(cluster) -> str | None:
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, bytes(100))
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, b"data", 0)
    cluster.send_signal("mount-0", signal.SIGSTOP)
    call = Call(lambda: os.utime(other_path, ns=(TIME_NS, TIME_NS)))
    call.wait_for_outcome(2 if IS_CONTROL else TIMEOUT_SECONDS)
    cluster.send_signal("mount-0", signal.SIGCONT)
    assert call.wait_for_outcome(TIMEOUT_SECONDS) == "ok"
    outcome = get_outcome(os.fsync, descriptor)
    if (time_ns := os.stat(other_path).st_mtime_ns) != TIME_NS:
        return f"fsync gave {outcome}, and st_mtime_ns is {time_ns}, expected {TIME_NS}"
    return None


run_scenario(check_cluster, nodes=5)
