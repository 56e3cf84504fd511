# Bug: K766
"""A cached write waits for its lease, while its page is dropped, filled again and stored to inside
the write's range. Only the stored byte may differ from the write's. The control stores beside it.
"""

import mmap
import os
import signal

from harness.calls import Call, get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD, RECORD_OFFSET = b"0123456789", 6
STORE_OFFSET = 2000 if IS_CONTROL else RECORD_OFFSET + 4


def check_cluster(cluster) -> str | None:
    path, remote_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, b"." * mmap.PAGESIZE)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    remote_mapping = mmap.mmap(os.open(remote_path, os.O_RDWR), 0)
    assert mapping[:1] == b"."
    remote_mapping[:6] = b"remote"
    remote_mapping.flush()
    cluster.send_signal("mount-1", signal.SIGSTOP)
    write = Call(os.pwrite, descriptor, RECORD, RECORD_OFFSET)
    assert write.wait_for_outcome(0.5) == "pending"
    # The open drops the page.
    os.open(path, os.O_RDONLY)
    mapping[STORE_OFFSET] = ord("X")
    cluster.send_signal("mount-1", signal.SIGCONT)
    assert write.wait_for_outcome(60) == "ok"
    outcome = get_outcome(os.fsync, descriptor)
    actual = read_file(remote_path)[:16]
    if outcome != "ok" or actual not in (b"remote0123456789", b"remote0123X56789"):
        return f"fsync gave {outcome}, and the file starts with {actual}"
    return None


run_scenario(check_cluster, nodes=5)
