# Bug: K207
"""A lock holder's write to a log is refused, and it closes the lock file. The next holder writes
its record at the same offset 6 s later. That replaces a part of the first, and no call fails.

With --control, the quota does not refuse the write.
"""

import fcntl
import os
import time

from harness.calls import get_outcome
from harness.files import KIB, read_file
from harness.scenario import IS_CONTROL, run_scenario

FIRST_RECORD, SECOND_RECORD = b"A" * 64 * KIB, b"B" * 16 * KIB


def write_record(directory, record):
    flags = os.O_CREAT | os.O_WRONLY
    lock, log = (os.open(f"{directory}/{name}", flags) for name in ("lock", "log"))
    fcntl.flock(lock, fcntl.LOCK_EX)
    os.lseek(log, 0, os.SEEK_END)
    os.write(log, record)
    return lock, log


def check_cluster(cluster):
    directory, other_directory = (f"{mount}/team" for mount in cluster.mounts)

    def set_quota(limit):
        cluster.check_admin("quota set --path", directory, "--bytes", limit)

    os.mkdir(directory)
    set_quota("4GiB")
    lock, log = write_record(directory, FIRST_RECORD)
    set_quota("4GiB" if IS_CONTROL else KIB)
    outcomes = [get_outcome(os.close, lock)]
    time.sleep(6)
    set_quota("4GiB")
    for descriptor in write_record(other_directory, SECOND_RECORD):
        outcomes.append(get_outcome(os.close, descriptor))
    outcomes.append(get_outcome(os.fsync, log))
    actual = read_file(f"{other_directory}/log")
    if set(outcomes) == {"ok"} and actual != FIRST_RECORD + SECOND_RECORD:
        return f"no call failed, but the log has {actual.count(b'A')} of {len(FIRST_RECORD)} bytes"


run_scenario(check_cluster, nodes=5)
