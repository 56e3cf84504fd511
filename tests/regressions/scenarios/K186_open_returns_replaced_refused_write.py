"""A mount with a refused write returns its bytes instead of another mount's later, closed change.

In the control, the quota does not refuse the write.
"""

import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

PAGE_BYTES = 4096
REFUSED_BYTES, FILE_BYTES = 32 * PAGE_BYTES, 64 * PAGE_BYTES
CONTENT = b"A" * REFUSED_BYTES + bytes(FILE_BYTES - REFUSED_BYTES)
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
    os.pwrite(descriptor, CONTENT[:REFUSED_BYTES], 0)
    set_quota("1GiB" if IS_CONTROL else "64KiB")
    assert get_outcome(os.fsync, descriptor) == ("ok" if IS_CONTROL else "EDQUOT")
    time.sleep(delay_seconds)
    write_file(other_path, b"BBBB", flags=flags)
    contents = {"an open after the other mount's close": read_file(path)}
    set_quota("1GiB")
    if get_outcome(os.fsync, descriptor) == "ok":
        contents["the other mount after the retry"] = read_file(other_path)
    get_outcome(os.close, descriptor)
    return [
        f"{name}: {reader} read {len(actual)} bytes from {actual[:8]},"
        f" expected {len(expected)} from {expected[:8]}"
        for reader, actual in contents.items()
        if actual != expected
    ]


def check_cluster(cluster):
    return [line for name, case in CASES.items() for line in check_case(cluster, name, *case)]


run_scenario(check_cluster, nodes=5)
