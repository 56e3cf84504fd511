# Bug: K674
"""The cleaner keeps shared bytes shared, also those of a clone that is made during its task.

Half of a tree's files are deleted, so its segments become victims as other files fill the cluster.
The tree is cloned repeatedly meanwhile. No fault is injected. `--control` makes all clones first.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.calls import start_thread
from harness.cluster import log
from harness.commands import check_success
from harness.files import MIB, generate_bytes, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, EARLY_CLONE_COUNT, MAX_CLONE_COUNT = 320, 200, 700
CONTROL_CLONE_COUNT = 400


def check_clone_space(cluster):
    mount, block, is_filled = cluster.mounts[0], generate_bytes(1, MIB), threading.Event()
    pool = ThreadPoolExecutor(4)
    os.mkdir(f"{mount}/source")
    paths = [f"{mount}/source/{index}" for index in range(FILE_COUNT)]
    list(pool.map(lambda path: write_file(path, block), paths))
    list(pool.map(os.unlink, paths[::2]))

    def create_clones(indexes):
        for index in indexes:
            if not is_filled.is_set():
                arguments = "tree", "clone", f"{mount}/source", f"{mount}/clone-{index}"
                check_success(cluster.run_binary(*arguments))

    create_clones(range(EARLY_CLONE_COUNT))
    clone_count = CONTROL_CLONE_COUNT if IS_CONTROL else MAX_CLONE_COUNT
    cloner = start_thread(create_clones, range(EARLY_CLONE_COUNT, clone_count))
    if IS_CONTROL:
        cloner.result()
    os.mkdir(f"{mount}/filler")
    status = os.statvfs(mount)
    filler_count = int(status.f_bavail * status.f_frsize * 0.85) // (4 * MIB)
    paths = [f"{mount}/filler/{index}" for index in range(filler_count)]
    list(pool.map(lambda path: write_file(path, block * 4), paths))
    time.sleep(3)
    is_filled.set()
    cloner.result()
    time.sleep(10)
    expected_bytes = (FILE_COUNT // 2 + 4 * filler_count) * MIB
    # Between two commits of a running task, one range is live in two segments.
    live_bytes = min(cluster.get_json("fsck")["live_bytes"] for _ in range(3))
    logs = [cluster.read_log(f"node-{node}") for node in cluster.nodes]
    lines = [line for text in logs for line in text.splitlines()]
    failure_count = sum("kind=Cleaning" in line and "write leases" in line for line in lines)
    log(f"live_bytes={live_bytes} expected_bytes={expected_bytes} lost_leases={failure_count}")
    if live_bytes > expected_bytes + MIB:
        return (
            f"{live_bytes - expected_bytes} bytes of clones are stored twice; "
            f"{failure_count} cleaning tasks lost the lease of their destination"
        )


run_scenario(
    check_clone_space,
    shards=1,
    drive_size="32MiB",
    metadata_drive_size="512MiB",
    drive_model="hdd",
)
