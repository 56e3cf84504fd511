# Bug: K442
"""A process writes to a cached page and stores to it in turn, while the mount is upgraded. The page
of a write that the drain holds back must not keep stores, for which the new worker has no base.
"""

import mmap
import multiprocessing
import os

from harness.files import read_file, write_file
from harness.scenario import run_scenario

UPGRADE_COUNT, SLOT_COUNT, SLOT_BYTES = 10, 250, 8


def change_page(path: str, other_path: str, stop_event) -> None:
    descriptor = os.open(path, os.O_RDWR)
    mapping, step = mmap.mmap(descriptor, 0), 0
    expected = bytearray(mapping)
    while not stop_event.is_set():
        step += 1
        offset, data = step % SLOT_COUNT * 2 * SLOT_BYTES, b"%08d" % step
        assert os.pwrite(descriptor, data, offset) == SLOT_BYTES
        mapping[offset + SLOT_BYTES : offset + 2 * SLOT_BYTES] = data
        expected[offset : offset + 2 * SLOT_BYTES] = 2 * data
        assert mapping[:] == expected, f"the mapping lacks a change at step {step}"
    mapping.flush()
    os.fsync(descriptor)
    assert read_file(other_path) == expected


def check_cluster(cluster) -> str:
    paths, stop_event = [f"{mount}/file" for mount in cluster.mounts], multiprocessing.Event()
    write_file(paths[0], b"x" * SLOT_COUNT * 2 * SLOT_BYTES)
    process = multiprocessing.Process(target=change_page, args=(*paths, stop_event))
    process.start()
    for _ in range(UPGRADE_COUNT):
        cluster.upgrade_mount()
    stop_event.set()
    process.join()
    return f"the process has ended with {process.exitcode}" * (process.exitcode != 0)


run_scenario(check_cluster, nodes=5, drive_model="none")
