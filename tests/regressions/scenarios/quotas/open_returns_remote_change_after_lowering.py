# Bug: K186
"""A quota is lowered below an accepted write. Its mount returns those bytes instead of another
mount's later, closed change. In the control, the write fits into the quota.
"""

import os
import time

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

PAGE_BYTES = 4096
WRITTEN_BYTES, FILE_BYTES = 32 * PAGE_BYTES, 64 * PAGE_BYTES
CONTENT = b"A" * WRITTEN_BYTES + bytes(FILE_BYTES - WRITTEN_BYTES)
# The flags of the other mount's write, its delay in seconds, and the content after it.
CASES = {
    "overwrite": (0, 0.5, b"BBBB" + CONTENT[4:]),
    "rewrite": (os.O_TRUNC, 0.5, b"BBBB"),
    "late_rewrite": (os.O_TRUNC, 6, b"BBBB"),
}


def check_case(cluster, name, flags, delay_seconds, expected):
    directories = [f"{mount}/{name}" for mount in cluster.mounts]
    path, other_path = (f"{directory}/file" for directory in directories)

    def set_quota(limit):
        cluster.check_admin("quota", "set", "--path", directories[0], "--bytes", limit)

    os.mkdir(directories[0])
    write_file(path, b"0" * PAGE_BYTES)
    os.truncate(path, FILE_BYTES)
    set_quota("1GiB")
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, CONTENT[:WRITTEN_BYTES], 0)
    set_quota("1GiB" if IS_CONTROL else "64KiB")
    time.sleep(delay_seconds)
    write_file(other_path, b"BBBB", flags=flags)
    contents = {"an open after the other mount's close": read_file(path)}
    set_quota("1GiB")
    os.fsync(descriptor)
    contents["the other mount after the fsync"] = read_file(other_path)
    os.close(descriptor)
    return [
        f"{name}: {reader} read {len(actual)} bytes from {actual[:8]},"
        f" expected {len(expected)} from {expected[:8]}"
        for reader, actual in contents.items()
        if actual != expected
    ]


def check_cluster(cluster):
    return [line for name, case in CASES.items() for line in check_case(cluster, name, *case)]


run_scenario(check_cluster, nodes=5)
