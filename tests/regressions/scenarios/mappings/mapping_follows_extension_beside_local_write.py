# Possible violation: ^the mapping had wrong bytes for these numbers of synced records
# Bug: K616
"""A mapping shows each synced record of its last page, also while its own mount writes.

Two mounts take turns in writing and syncing the next record of one page. A process of the first
mount loads the latest completed record from a mapping of an O_RDWR descriptor. With --control,
only the second mount writes.
"""

import collections
import ctypes
import mmap
import multiprocessing
import os
import time

from harness.cluster import log
from harness.files import write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

RECORD, RECORD_COUNT = b"record" * 5 + b"\n\n", 100


def load_records(path, completed_count, queue):
    descriptor, wrong_indexes = os.open(path, os.O_RDWR), set()
    address = LIBC.mmap(None, mmap.PAGESIZE, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
    while (index := completed_count.value - 1) < RECORD_COUNT - 1:
        if ctypes.string_at(address + index * len(RECORD), len(RECORD)) != RECORD:
            wrong_indexes.add(index)
        time.sleep(0.001)
    queue.put(sorted(wrong_indexes))


def check_cluster(cluster):
    paths = [f"{mount}/records" for mount in cluster.mounts]
    write_file(paths[0], RECORD)
    completed_count, queue = multiprocessing.RawValue("l", 1), multiprocessing.Queue()
    multiprocessing.Process(target=load_records, args=(paths[0], completed_count, queue)).start()
    descriptors, durations = [os.open(path, os.O_RDWR) for path in paths], []
    for index in range(1, RECORD_COUNT):
        descriptor, start_time = descriptors[1 if IS_CONTROL else index % 2], time.monotonic()
        os.pwrite(descriptor, RECORD, index * len(RECORD))
        os.fsync(descriptor)
        completed_count.value += 1
        durations.append(time.monotonic() - start_time)
    wrong_indexes = queue.get(timeout=60)
    log(f"{sum(durations)=:.1f}, {max(durations)=:.2f}")
    if wrong_indexes:
        counts = collections.Counter(("local", "remote")[index % 2] for index in wrong_indexes)
        return f"the mapping had wrong bytes for these numbers of synced records: {dict(counts)}"
    return None


run_scenario(check_cluster, nodes=5, drive_model="none")
