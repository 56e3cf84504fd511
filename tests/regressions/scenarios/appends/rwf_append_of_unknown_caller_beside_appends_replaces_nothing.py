# Bug: K1
"""On a mount in its own pid namespace, a caller repeats RWF_APPEND while another mount appends.
An append that commits between the check of the caller's range and its write is overwritten.
"""

import os
import time

from harness.calls import start_thread
from harness.files import read_file, write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

DURATION_SECONDS = 10


def append_records(path, letter, open_flags, write_flags):
    """Return the acknowledged records."""
    descriptor, records = os.open(path, os.O_WRONLY | open_flags), []
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        record = b"%s%06d\n" % (letter, len(records))
        assert os.pwritev(descriptor, [record], 0, write_flags | os.RWF_DSYNC) == len(record)
        records.append(record)
        time.sleep(len(records) % 16 / 1000)
    os.close(descriptor)
    return records


def check_cluster(cluster):
    other_path, path = f"{cluster.mounts[0]}/log", f"{start_isolated_mount(cluster)}/log"
    write_file(path, b"")
    future = start_thread(append_records, path, b"a", 0, os.RWF_APPEND)
    records = append_records(other_path, b"b", os.O_APPEND, 0) + future.result()
    lost_count = len(set(records) - set(read_file(other_path).splitlines(keepends=True)))
    return f"{lost_count} of {len(records)} records are lost" * (lost_count > 0)


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")
