# Bug: K4
"""Another mount's appends land inside one O_APPEND write of 2 MiB, or one writev of 300 buffers
(3,000 bytes). The control uses 1000 KiB and 100 buffers.
"""

import os
import re
import threading

from harness.calls import start_thread
from harness.cluster import log
from harness.files import KIB, MIB, read_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    problems = []
    for name, buffers in (
        ("write", [b"A" * (1000 * KIB if IS_CONTROL else 2 * MIB)]),
        ("writev", [bytearray(b"A" * 10) for _ in range(100 if IS_CONTROL else 300)]),
    ):
        paths, is_done, record_size = (
            [f"{mount}/{name}" for mount in cluster.mounts],
            threading.Event(),
            sum(map(len, buffers)),
        )
        descriptors = [
            os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_DSYNC) for path in paths
        ]

        def append_short_records(descriptor, is_done):
            while not is_done.is_set():
                os.write(descriptor, b"b")

        future = start_thread(append_short_records, descriptors[1], is_done)
        counts = [os.writev(descriptors[0], buffers) for _ in range(30)]
        is_done.set()
        future.result()
        boundaries, offset, split_count = {sum(counts[: index + 1]) for index in range(30)}, 0, 0
        for run in re.findall(b"A+", read_file(paths[1])):
            offset += len(run)
            split_count += offset not in boundaries
        log(f"{name}: {split_count} splits in 30 records of {record_size} bytes")
        if split_count:
            problems.append(f"{split_count} splits in 30 {name} calls of {record_size} bytes")
    return "; ".join(problems)


run_scenario(check_cluster, drive_size="64MiB", nodes=5)
