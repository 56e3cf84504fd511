# Bug: K693
"""With thousands of O_RDWR files open in one process, SIGTERM does not commit within 20 s on a
healthy cluster, although only one small file has buffered writes. The mount exits with an error.

With --control, the files are opened with O_WRONLY.
"""

import os
import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.calls import start_thread, wait_until
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT = int(os.environ.get("FILE_COUNT", 12000))


def check_stop(cluster):
    mount = cluster.mounts[0]
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_COUNT + 100, FILE_COUNT + 100))

    def create_file(index):
        flags = os.O_CREAT | (os.O_WRONLY if IS_CONTROL else os.O_RDWR)
        os.write(os.open(f"{mount}/d{index % 16}/{index}", flags), b"x")

    for index in range(16):
        os.mkdir(f"{mount}/d{index}")
    # Its threads stay alive, so the mount can inspect their descriptors.
    executor = ThreadPoolExecutor(16)
    list(executor.map(create_file, range(FILE_COUNT)))
    time.sleep(5)
    descriptor, accepted_bytes = os.open(f"{mount}/job.log", os.O_CREAT | os.O_WRONLY), 0

    def write_log():
        nonlocal accepted_bytes
        while True:
            accepted_bytes += os.write(descriptor, b"x" * 100)
            time.sleep(0.01)

    start_thread(write_log)
    time.sleep(1)
    start_time = time.monotonic()
    os.kill(cluster.get_main_pid("mount-0"), signal.SIGTERM)
    wait_until(lambda: not cluster.get_main_pid("mount-0"), 60)
    duration = time.monotonic() - start_time
    time.sleep(2)
    lost_bytes = accepted_bytes - os.stat(f"{cluster.mounts[1]}/job.log").st_size
    last_line = cluster.read_log("mount-0").splitlines()[-1]
    log(result := f"the stop took {duration:.1f} s, lost_bytes={lost_bytes}, log: {last_line}")
    return result if lost_bytes or last_line.startswith("error") else None


run_scenario(check_stop, nodes=5, shards=1, drives_per_node=1)
