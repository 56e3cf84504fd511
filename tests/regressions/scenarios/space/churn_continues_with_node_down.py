# Bug: K17
"""On 12 nodes of 64 zones at 85% full, replacing files fails with ENOSPC or stalls once one node is
down. The control kills no node.
"""

import concurrent.futures
import os
import random
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    data, failures, durations = os.urandom(MIB), [], []
    file_count = int(cluster.get_status()["capacity_bytes"] * 0.85 / MIB)

    def get_path(index):
        return f"{cluster.mounts[index % 2]}/d{index % 16}/{index}"

    for index in range(16):
        os.mkdir(os.path.dirname(get_path(index)))
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: write_file(get_path(index), data), range(file_count)))
    if not IS_CONTROL:
        cluster.kill_process("node-11")
    deadline = time.monotonic() + (60 if IS_CONTROL else 170)

    def replace_files(first_index):
        while time.monotonic() < deadline and not failures:
            path, start_time = (
                get_path(random.randrange(first_index, file_count, 4)),
                time.monotonic(),
            )
            outcome = get_outcome(write_file, f"{path}.tmp", data)
            durations.append(time.monotonic() - start_time)
            if outcome != "ok":
                statistics = os.statvfs(cluster.mounts[0])
                failures.append(
                    f"{outcome} for 1 MiB after a wait of {durations[-1]:.0f} s, with"
                    f" {statistics.f_bavail * statistics.f_frsize // MIB} MiB available and"
                    f" {1 - statistics.f_bfree / statistics.f_blocks:.0%} used"
                )
                return
            os.rename(f"{path}.tmp", path)
            time.sleep(0.05)

    for future in [start_thread(replace_files, index) for index in range(4)]:
        future.result()
    log(f"{len(durations)} replacements, of which the slowest took {max(durations):.1f} s")
    return failures[0] if failures else None


run_scenario(check_cluster, drive_size="64MiB", drives_per_node=1)
