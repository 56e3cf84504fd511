# Bug: K690
"""An upgrade must not stall the mount for seconds if a job renames open files in the mount's root.

Each rank writes, syncs and renames a file before it closes it. Another program uses a subdirectory.
In the control, the ranks use a subdirectory too.
"""

import collections
import os
import threading
import time

from harness.calls import start_thread
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

RANK_COUNT, UPGRADE_COUNT, MAX_CALL_SECONDS = 4, 12, 4.5


def check_cluster(cluster) -> str | None:
    mount, stop_event, max_seconds = cluster.mounts[0], threading.Event(), collections.Counter()
    for name in "job", "other":
        os.mkdir(f"{mount}/{name}")
    directory = f"{mount}/job" if IS_CONTROL else mount
    write_file(f"{mount}/other/data", b"x" * 5000)
    other_descriptor = os.open(f"{mount}/other/data", os.O_RDWR)

    def measure_call(name: str, function, *arguments) -> None:
        start_time = time.monotonic()
        function(*arguments)
        max_seconds[name] = max(max_seconds[name], round(time.monotonic() - start_time, 2))

    def run_rank(rank: int) -> None:
        while not stop_event.is_set():
            descriptor = os.open(path := f"{directory}/{rank}.tmp", os.O_CREAT | os.O_RDWR)
            os.write(descriptor, b"x" * 100)
            os.fsync(descriptor)
            measure_call("rename", os.rename, path, f"{directory}/{rank}")
            os.close(descriptor)

    def run_other_program() -> None:
        while not stop_event.wait(0.01):
            measure_call("unrelated fstat", os.fstat, other_descriptor)
            measure_call("unrelated rewrite", write_file, f"{mount}/other/file", b"x")

    futures = [start_thread(run_rank, rank) for rank in range(RANK_COUNT)]
    futures.append(start_thread(run_other_program))
    for upgrade_count in range(1, UPGRADE_COUNT + 1):  # noqa: B007
        time.sleep(0.5)
        cluster.upgrade_mount()
        time.sleep(1)
        # It waits for the lock of the directory.
        os.listdir(directory)
        time.sleep(0.5)
        if max(max_seconds.values()) > MAX_CALL_SECONDS:
            break
    stop_event.set()
    for future in futures:
        future.result()
    log(text := f"after {upgrade_count} upgrades, the longest calls took {dict(max_seconds)} s")
    return text if max(max_seconds.values()) > MAX_CALL_SECONDS else None


run_scenario(check_cluster, nodes=5, mounts=1)
