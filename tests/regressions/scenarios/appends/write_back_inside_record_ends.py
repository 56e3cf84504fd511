# Bug: K361
"""One caller outside the mount's pid namespace stores to a mapped header, and appends a record that
ends at the end of that page. Its `fsync` never returns. No other mount uses the file.

With --control, the mount shares the caller's pid namespace.
"""

import fcntl
import mmap
import os

from harness.calls import Call
from harness.files import read_file, write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

HEADER_BYTES, PAGE_BYTES, FILE_COUNT, TIMEOUT_SECONDS = 100, 4096, 50, 30


def check_cluster(cluster):
    mount, record = start_isolated_mount(cluster), b"r" * (PAGE_BYTES - HEADER_BYTES)
    for index in range(FILE_COUNT):
        write_file(f"{mount}/{index}", bytes(HEADER_BYTES))
        descriptor = os.open(f"{mount}/{index}", os.O_RDWR)
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        # The list keeps the mapping open, because its close would block too.
        mappings.append(header := mmap.mmap(descriptor, HEADER_BYTES))
        header[:] = b"h" * HEADER_BYTES
        assert os.write(descriptor, record) == len(record)
        if (outcome := Call(os.fsync, descriptor).wait_for_outcome(TIMEOUT_SECONDS)) != "ok":
            return f"the fsync of file {index} is {outcome} after {TIMEOUT_SECONDS} s"
        if read_file(f"{cluster.mounts[0]}/{index}") != b"h" * HEADER_BYTES + record:
            return f"file {index} has wrong bytes"
    return None


mappings = []
run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")
