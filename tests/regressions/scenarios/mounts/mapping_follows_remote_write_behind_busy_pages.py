# Bug: K617
"""After a kill, a mapping has another mount's write also behind a dirty and a locked page.

The store to the dirty page is reported as dropped, and a change that begins after the kill
succeeds. The control has neither of those pages.
"""

import mmap
import os
import signal
import time

from harness.calls import Call, get_outcome, start_thread
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

PAGE_BYTES, SIZE_BYTES, ROUND_COUNT, OTHER_FILE_COUNT = 4096, 1 << 20, 5, 200


def run_round(cluster, name: str) -> str | None:
    path, other_path = (f"{mount}/{name}" for mount in cluster.mounts)
    write_file(other_path, b"x" * SIZE_BYTES)
    descriptor, writer = os.open(path, os.O_RDWR), os.open(other_path, os.O_WRONLY)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
    mapping = mmap.mmap(descriptor, 0)
    mapping.madvise(mmap.MADV_RANDOM)
    assert mapping[0] == mapping[-1] == ord("x")
    log_descriptors = [os.open(f"{path}-{index}", os.O_CREAT | os.O_WRONLY) for index in range(2)]
    worker_id = cluster.get_pid("mount-0")
    os.kill(worker_id, signal.SIGSTOP)
    time.sleep(0.2)
    if not IS_CONTROL:
        mapping[0] = ord("s")
        # Unlike a read, it locks its page without a preceding request.
        os.posix_fadvise(descriptor, SIZE_BYTES // 2, PAGE_BYTES, os.POSIX_FADV_WILLNEED)
    changes = [Call(os.write, log_descriptor, b"record") for log_descriptor in log_descriptors]
    write = start_thread(os.pwrite, writer, b"y", SIZE_BYTES - 1)
    time.sleep(0.2)
    os.kill(worker_id, signal.SIGKILL)
    write.result()
    if mapping[-1] != ord("y"):
        return f"the mapping of {name} has the old byte after the other mount's write"
    os.close(writer)
    actual = [call.wait_for_outcome(60) for call in changes]
    actual += [get_outcome(mapping.flush), mapping[SIZE_BYTES // 2], read_file(other_path)[:1]]
    expected = ["ok", "ok", "ok" if IS_CONTROL else "ESTALE", ord("x"), b"x"]
    mapping.close()
    for log_descriptor in log_descriptors:
        os.close(log_descriptor)
    get_outcome(os.close, descriptor)
    return None if actual == expected else f"{name} has the outcomes {actual}, expected {expected}"


def check_cluster(cluster) -> list[str]:
    # The takeover opens each of them again, after it has ended the leases.
    for index in range(OTHER_FILE_COUNT):
        os.open(f"{cluster.mounts[0]}/{index}", os.O_CREAT | os.O_RDONLY)
    violations = [run_round(cluster, f"shared-{index}") for index in range(ROUND_COUNT)]
    return [violation for violation in violations if violation]


run_scenario(check_cluster, nodes=5, scale=4, drive_size="256MiB", zone_size="2MiB")
