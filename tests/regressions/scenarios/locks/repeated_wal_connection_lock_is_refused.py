# Bug: K820
"""A refused connection lock of a WAL index is refused again when its process repeats the request.

Mount 0 keeps a shared lock of byte 128. A process on mount 1 requests it 100 times through one
descriptor. The control closes the descriptor after each refusal.
"""

import fcntl
import os

from harness.calls import get_outcome
from harness.scenario import IS_CONTROL, run_scenario

REQUEST_COUNT, CONNECTION_LOCK_OFFSET = 100, 128


def request_lock(descriptor: int) -> str:
    mode = fcntl.LOCK_SH | fcntl.LOCK_NB
    return get_outcome(fcntl.lockf, descriptor, mode, 1, CONNECTION_LOCK_OFFSET)


def check_cluster(cluster) -> str | None:
    path, other_path = (f"{mount}/data.db-shm" for mount in cluster.mounts)
    assert request_lock(os.open(path, os.O_RDWR | os.O_CREAT)) == "ok"
    descriptor = os.open(other_path, os.O_RDWR)
    for index in range(REQUEST_COUNT):
        if (outcome := request_lock(descriptor)) != "EAGAIN":
            return f"request {index + 1} gave {outcome}, expected EAGAIN"
        if IS_CONTROL:
            os.close(descriptor)
            descriptor = os.open(other_path, os.O_RDWR)
    return None


run_scenario(check_cluster, nodes=5, drive_model="none")
