# Bug: K617
"""After a kill, a mapping has another mount's write also behind a page that cannot be written back.

An `ftruncate` in progress suspends the write-back of that page. The control has none.
"""

import mmap
import os
import signal
import time

from harness.calls import Call, get_outcome, start_thread
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES, ROUND_COUNT, OTHER_FILE_COUNT = 1 << 20, 3, 200


def run_round(cluster, name: str) -> str | None:
    path, other_path = (f"{mount}/{name}" for mount in cluster.mounts)
    write_file(other_path, b"x" * SIZE_BYTES)
    descriptor, writer = os.open(path, os.O_RDWR), os.open(other_path, os.O_WRONLY)
    mapping = mmap.mmap(descriptor, 0)
    mapping.madvise(mmap.MADV_RANDOM)
    assert mapping[0] == mapping[-1] == ord("x")
    # After a cached write, `ftruncate` needs no request before it suspends write-back.
    os.pwrite(descriptor, b"x", 0)
    os.fsync(descriptor)
    assert mapping[0] == mapping[-1] == ord("x")
    os.kill(worker_id := cluster.get_pid("mount-0"), signal.SIGSTOP)
    time.sleep(0.2)
    mapping[0] = ord("s")
    calls = [] if IS_CONTROL else [Call(os.ftruncate, descriptor, 2 * SIZE_BYTES)]
    write = start_thread(os.pwrite, writer, b"y", SIZE_BYTES - 1)
    time.sleep(0.2)
    os.kill(worker_id, signal.SIGKILL)
    write.result()
    is_stale = mapping[-1] != ord("y")
    assert all(call.wait_for_outcome(60) != "pending" for call in calls)
    mapping.close()
    for open_descriptor in descriptor, writer:
        get_outcome(os.close, open_descriptor)
    if is_stale:
        return f"the mapping of {name} has the old byte after the other mount's write"
    return None


def check_cluster(cluster) -> list[str]:
    # The takeover opens each of them again, after it has ended the leases.
    for index in range(OTHER_FILE_COUNT):
        os.open(f"{cluster.mounts[0]}/{index}", os.O_CREAT | os.O_RDONLY)
    violations = [run_round(cluster, f"shared-{index}") for index in range(ROUND_COUNT)]
    return [violation for violation in violations if violation]


run_scenario(check_cluster, nodes=5)
