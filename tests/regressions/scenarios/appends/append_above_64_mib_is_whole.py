# Bug: K4
"""Another mount's appends land inside an O_DSYNC append that is too long for one commit."""

import os
import re
import threading

from harness.calls import start_thread
from harness.files import MIB, read_file
from harness.scenario import run_scenario

RECORD_BYTES = 65 * MIB


def append_short_records(descriptor, is_done):
    while not is_done.is_set():
        os.write(descriptor, b"b")


def check_cluster(cluster):
    paths, is_done = [f"{mount}/log" for mount in cluster.mounts], threading.Event()
    flags = os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_DSYNC
    descriptors = [os.open(path, flags) for path in paths]
    future = start_thread(append_short_records, descriptors[1], is_done)
    written_bytes = os.write(descriptors[0], b"A" * RECORD_BYTES)
    is_done.set()
    future.result()
    assert written_bytes == RECORD_BYTES
    part_lengths = list(map(len, re.findall(b"A+", read_file(paths[1]))))
    return f"the record has {len(part_lengths)} parts" * (part_lengths != [RECORD_BYTES])


run_scenario(check_cluster, drive_size="256MiB", nodes=5, drive_model="none")
