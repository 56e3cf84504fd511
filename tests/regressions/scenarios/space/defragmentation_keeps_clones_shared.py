# Bug: K674
"""A clone takes no space, and maintenance keeps shared bytes shared.

Each source file is written out of order, so the planner queues it for defragmentation. The tree is
cloned while that queue is being processed. `--control` writes the same files in order.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import log
from harness.commands import BINARY, check_command
from harness.files import generate_bytes
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, BLOCK_COUNT, BLOCK_BYTES = 600, 80, 2048
PASS_COUNT = 1 if IS_CONTROL else 2
PASSES = [range(start, BLOCK_COUNT, PASS_COUNT) for start in range(PASS_COUNT)]


def check_clone_space(cluster):
    mount = cluster.mounts[0]
    os.mkdir(f"{mount}/source")

    def write_blocks(file_index):
        descriptor = os.open(f"{mount}/source/{file_index}", os.O_CREAT | os.O_WRONLY)
        for indexes in PASSES:
            for index in indexes:
                block = generate_bytes(file_index * BLOCK_COUNT + index, BLOCK_BYTES)
                os.pwrite(descriptor, block, index * BLOCK_BYTES)
            os.fsync(descriptor)
        os.close(descriptor)

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(write_blocks, range(FILE_COUNT)))
    time.sleep(1.5)
    check_command(BINARY, "tree", "clone", f"{mount}/source", f"{mount}/clone")
    expected_bytes = FILE_COUNT * BLOCK_COUNT * BLOCK_BYTES
    for _ in range(8):
        time.sleep(5)
        live_bytes = cluster.get_json("fsck")["live_bytes"]
        log(f"live_bytes={live_bytes} expected_bytes={expected_bytes}")
    if live_bytes > expected_bytes:
        return f"live_bytes rose from {expected_bytes} to {live_bytes} without a write or a fault"


run_scenario(check_clone_space, shards=1, drive_size="64MiB", drive_model="hdd")
