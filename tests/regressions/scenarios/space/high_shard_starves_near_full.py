# Bug: K672
"""Near a limit, a call waits about 3 s for another mount.

On a healthy cluster at 92%, one mount rewrites files of 1 MiB on shards 0 to 2. Another appends
100 bytes a second to a file on shard 3. No append may take MAX_DURATION.
`--control` mirrors the shards: the rewrites are on 3 to 1, and the appends on shard 0.
"""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.calls import start_thread
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILL_FRACTION, WRITER_COUNT, RUN_DURATION, MAX_DURATION = 0.92, 9, 70, 8


def check_appends(cluster):
    first, second = cluster.mounts
    names_by_shard = {}
    for index in range(40):
        os.mkdir(f"{first}/d{index}")
        names_by_shard.setdefault(os.stat(f"{first}/d{index}").st_ino >> 52, f"d{index}")
    names = [names_by_shard[shard] for shard in sorted(range(4), reverse=IS_CONTROL)]
    data = os.urandom(MIB)
    file_count = int(cluster.get_status()["capacity_bytes"] * FILL_FRACTION / MIB) // 4
    paths = [[f"{first}/{name}/f{index}" for index in range(file_count)] for name in names]
    list(
        ThreadPoolExecutor(4).map(
            lambda path: write_file(path, data), sum(zip(*paths, strict=False), ())
        )
    )
    write_file(log_path := f"{second}/{names[3]}/log", b"")
    stop_event, rewrite_counts, durations = threading.Event(), [0, 0, 0], []

    def rewrite_files(index):
        while not stop_event.wait(0.05):
            write_file(random.choice(paths[index]), data)
            rewrite_counts[index] += 1

    writers = [start_thread(rewrite_files, index % 3) for index in range(WRITER_COUNT)]
    threading.Timer(RUN_DURATION, stop_event.set).start()
    while not stop_event.wait(1):
        start_time = time.monotonic()
        write_file(log_path, b"x" * 100, os.O_APPEND)
        durations.append(round(time.monotonic() - start_time, 1))
    for writer in writers:
        writer.result(100)
    log(
        f"shard {os.stat(log_path).st_ino >> 52}: {len(durations)} appends, "
        f"{sorted(durations)[-3:]} s"
    )
    log(
        f"rewrites by shard {rewrite_counts}; "
        f"{cluster.get_status()['available_bytes'] >> 20} MiB available"
    )
    if max(durations) > MAX_DURATION:
        return (
            f"an append of 100 bytes took {max(durations)} s beside {sum(rewrite_counts)} rewrites"
        )


run_scenario(check_appends, timeout=280, drive_size="64MiB")
