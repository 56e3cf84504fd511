# Bug: K4
"""On a mount in its own pid namespace, another mount's appends split a writev of 300 buffers."""

import os

from harness.calls import start_thread
from harness.files import read_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

RECORD_COUNT = 30


def append_records(mount, buffers):
    descriptor = os.open(f"{mount}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
    for _ in range(RECORD_COUNT):
        os.writev(descriptor, buffers)


def check_cluster(cluster):
    buffers = [b"%d " % index for index in range(300)]
    future = start_thread(append_records, start_isolated_mount(cluster), buffers)
    append_records(cluster.mounts[0], [b"x"])
    future.result()
    whole_count = read_file(f"{cluster.mounts[0]}/log").count(b"".join(buffers))
    return f"{whole_count} of {RECORD_COUNT} records are whole" * (whole_count != RECORD_COUNT)


run_scenario(check_cluster, nodes=5, mounts=1)
