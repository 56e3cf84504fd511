# Bug: K612
"""Concurrent changes give each byte from one of them, and a mount in contact loses no write.

Two mounts store to disjoint bytes of a mapped file, while a process on one of them overwrites parts
of it with pwrite. No call may fail. There is no fault, truncation or hole. The bug is a race.
`--control` moves the writes to pages without stores.
"""

import errno
import mmap
import multiprocessing
import os
import random
import time

from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, RUN_DURATION, AREA_BYTES, WRITE_BYTES = 6, 75, 20480, 3000


def change_file(path, mount_index, is_mapped):
    descriptor, end_time = os.open(path, os.O_RDWR), time.monotonic() + 1
    mapping = mmap.mmap(descriptor, 2 * AREA_BYTES) if is_mapped else None
    while time.monotonic() < end_time:
        for _ in range(20 * is_mapped):
            mapping[random.randrange(AREA_BYTES // 2) * 2 + mount_index] = 115
        if not is_mapped:
            offset = random.randrange(AREA_BYTES - WRITE_BYTES) + AREA_BYTES * IS_CONTROL
            os.pwrite(descriptor, bytes([random.randrange(1, 100)]) * WRITE_BYTES, offset)
        time.sleep(random.uniform(0, 0.004))
    os.fsync(descriptor)
    if is_mapped:
        mapping.close()
    os.close(descriptor)


def check_changes(cluster):
    errors, stop_event = multiprocessing.SimpleQueue(), multiprocessing.Event()

    def run_worker(name, mount_index, is_mapped):
        random.seed()
        try:
            while not stop_event.is_set():
                change_file(f"{cluster.mounts[mount_index]}/{name}", mount_index, is_mapped)
        except OSError as error:
            role = "storing" if is_mapped else "writing"
            errors.put(
                f"the {role} process of mount {mount_index} got {errno.errorcode[error.errno]}"
            )
            stop_event.set()

    workers = []
    for name in map(str, range(FILE_COUNT)):
        write_file(f"{cluster.mounts[0]}/{name}", b"a" * 3 * AREA_BYTES)
        for role in ((0, True), (1, True), (0, False)):
            workers.append(multiprocessing.Process(target=run_worker, args=(name, *role)))
    for worker in workers:
        worker.start()
    stop_event.wait(RUN_DURATION)
    stop_event.set()
    for worker in workers:
        worker.join(30)
    log([line for line in cluster.read_log("mount-0").splitlines() if "ERROR" in line][:2])
    return None if errors.empty() else errors.get()


run_scenario(check_changes, timeout=200)
