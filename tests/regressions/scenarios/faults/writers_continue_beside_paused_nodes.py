# Possible violation: ^\(seconds, call, result\): \[(\([\d.]+, '\w+', 'ok'\),? ?)+]$
# Bug: K19
"""At 88% full, with two nodes that are paused for 9.5 s of every 10 s, writing one small file takes
over the promised 5 s. The control pauses no node.
"""

import concurrent.futures
import os
import random
import signal
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import MIB, write_all, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES = MIB
MAX_DURATION = 5


def check_cluster(cluster):
    data, records = os.urandom(FILE_BYTES), []
    file_count = int(cluster.get_status()["capacity_bytes"] * 0.88 / FILE_BYTES)

    def get_path(index):
        return f"{cluster.mounts[index % 2]}/d{index % 8}/{index}"

    for index in range(8):
        os.mkdir(os.path.dirname(get_path(index)))
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: write_file(get_path(index), data), range(file_count)))
    deadline = time.monotonic() + (70 if IS_CONTROL else 150)

    def list_failures():
        return [record for record in records if record[0] > MAX_DURATION or record[2] != "ok"]

    def is_running():
        return time.monotonic() < deadline and not list_failures()

    def replace_files(first_index):
        while is_running():
            path = get_path(random.randrange(first_index, file_count, 4))
            descriptor = os.open(f"{path}.tmp", os.O_CREAT | os.O_WRONLY)
            for function, *arguments in (
                (write_all, descriptor, data),
                (os.close, descriptor),
                (os.rename, f"{path}.tmp", path),
            ):
                start_time, outcome = time.monotonic(), get_outcome(function, *arguments)
                records.append(
                    (round(time.monotonic() - start_time, 1), function.__name__, outcome)
                )
            time.sleep(0.1)

    futures = [start_thread(replace_files, index) for index in range(4)]
    while not IS_CONTROL and is_running():
        for number, duration in ((signal.SIGSTOP, 9.5), (signal.SIGCONT, 0.5)):
            for name in ("node-10", "node-11"):
                cluster.send_signal(name, number)
            time.sleep(duration)
    for future in futures:
        future.result()
    log(
        f"{len(records)} calls; the slowest: {sorted(records)[-3:]}; load average"
        f" {os.getloadavg()[0]:.0f}"
    )
    if list_failures():
        return f"(seconds, call, result): {list_failures()}"


run_scenario(check_cluster, drive_size="64MiB", shards=2)
