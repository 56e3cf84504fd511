# Bug: K171
"""A caller outside the mount's pid namespace adds O_APPEND to an O_RDWR descriptor, as
`fdopen(descriptor, "a")` does. Another mount's appends then split its small records.

With --control, the mount shares the caller's pid namespace.
"""

import fcntl
import multiprocessing
import os
import time

from harness.cluster import log
from harness.files import read_file, write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

DURATION_SECONDS = 20
RECORDS = [b"A" * 4999, b"B" * 99]


def append_records(path, record, deadline):
    descriptor = os.open(path, os.O_RDWR)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    while time.monotonic() < deadline:
        assert os.write(descriptor, record + b"\n") == len(record) + 1
        os.fsync(descriptor)
        os.fstat(descriptor)


def poll_size(path, deadline):
    while time.monotonic() < deadline:
        os.stat(path)


def check_cluster(cluster):
    other_path, path = f"{cluster.mounts[0]}/log", f"{start_isolated_mount(cluster)}/log"
    write_file(path, b"")
    deadline = time.monotonic() + DURATION_SECONDS
    with multiprocessing.Pool(3) as pool:
        results = [
            pool.apply_async(append_records, (path, RECORDS[0], deadline)),
            pool.apply_async(append_records, (other_path, RECORDS[1], deadline)),
            pool.apply_async(poll_size, (path, deadline)),
        ]
        for result in results:
            result.get()
    lines = read_file(other_path).splitlines()
    log(f"{lines.count(RECORDS[0])} records of the caller are whole")
    if broken_count := sum(line not in RECORDS for line in lines):
        return f"{broken_count} of {len(lines)} lines are parts of records"


run_scenario(check_cluster, nodes=5, mounts=1)
