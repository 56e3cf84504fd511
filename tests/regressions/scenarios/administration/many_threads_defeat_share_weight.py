# Bug: K701
"""Two users read random blocks, with the weights 400 and 100. The first gets the higher rate,
also if the second has many threads. No fault is injected.

With --control, both users have the same number of threads.
"""

import multiprocessing
import os
import random
import time

from harness.calls import start_thread
from harness.cluster import log
from harness.files import KIB, MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

FIRST_UID, FILE_MIB, BLOCK_BYTES, MIN_RATIO = 2000, 300, 32 * KIB, 2
THREAD_COUNTS = 60, 60 if IS_CONTROL else 600


def check_shares(cluster):
    cluster.check_admin("drive-model off")
    for index in range(2):
        write_file(f"{cluster.mounts[0]}/data-{index}", os.urandom(MIB) * FILE_MIB)
    cluster.check_admin("drive-model on")
    cluster.check_admin(f"share set --user {FIRST_UID} --weight 400")
    read_counts = multiprocessing.Array("l", 2)

    def read_blocks(index):
        descriptor = os.open(f"{cluster.mounts[index]}/data-{index}", os.O_RDONLY | os.O_DIRECT)
        while True:
            offset = random.randrange(FILE_MIB * MIB // BLOCK_BYTES) * BLOCK_BYTES
            os.pread(descriptor, BLOCK_BYTES, offset)
            with read_counts.get_lock():
                read_counts[index] += 1

    def run_user(index):
        os.setuid(FIRST_UID + index)
        for future in [start_thread(read_blocks, index) for _ in range(THREAD_COUNTS[index])]:
            future.result()

    for index in range(2):
        multiprocessing.Process(target=run_user, args=(index,), daemon=True).start()
    time.sleep(12)
    start_counts = list(read_counts)
    time.sleep(20)
    counts = [end - start for start, end in zip(start_counts, read_counts, strict=True)]
    ratio = counts[0] / counts[1]
    log(result := f"weights 4:1 and threads={THREAD_COUNTS}: reads={counts} ratio={ratio:.2f}")
    return result if ratio < MIN_RATIO else None


run_scenario(
    check_shares,
    nodes=6,
    shards=1,
    drives_per_node=1,
    drive_size="256MiB",
    zone_size="4MiB",
    drive_model="hdd",
)
