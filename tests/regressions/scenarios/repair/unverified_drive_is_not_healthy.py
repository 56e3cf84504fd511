# Bug: K31
"""Node 3 restarts with one drive that has old contents, while readers keep the drives busy.
`wait-healthy` succeeds, and `status` stays healthy for 4 s. Two other nodes then lose their data
drives.

With --control node 3 restarts with its current drive.
"""

import multiprocessing
import os
import random
import subprocess
import threading
import time

from harness.calls import call_with_timeout
from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

READER_COUNT, HEALTHY_DURATION = 24, 4


def read_corpus(cluster, names, end_time):
    def run_reader():
        while time.time() < end_time:
            try:
                with open(
                    cluster.dataset.get_path(random.choice(names)), "rb", buffering=0
                ) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                    file.readall()
            except OSError:
                time.sleep(1)

    for _ in range(READER_COUNT):
        threading.Thread(target=run_reader).start()


def wait_until_stably_healthy(cluster, timeout=200):
    """Wait until no segment has been degraded for HEALTHY_DURATION, and `health` is healthy."""
    start_time = degraded_time = time.time()
    while True:
        assert time.time() < start_time + timeout, f"the cluster is not healthy after {timeout} s"
        status = cluster.get_status()
        if status.get("degraded_segment_count") != 0:
            degraded_time = time.time()
        if status["health"] == "healthy" and time.time() > degraded_time + HEALTHY_DURATION:
            return
        if time.time() > start_time + 90:
            # Lets a cluster that reports its pending verification finish within `timeout`.
            cluster.check_admin("drive-model off")
        time.sleep(0.2)


def check_cluster(cluster):
    drive_path = cluster.get_drive_path(3, 0)
    cluster.check_admin("drive-model off")
    corpus_names = cluster.dataset.write_tree("corpus", 130, MIB)
    old_names = cluster.dataset.write_tree("old", 170, MIB)
    time.sleep(1)
    subprocess.run(["cp", "--sparse=always", drive_path, f"{drive_path}.old"], check=True)
    call_with_timeout(
        lambda: [os.remove(cluster.dataset.get_path(name)) for name in old_names], timeout=60
    )
    for name in old_names:
        del cluster.dataset.sizes[name]
    time.sleep(3)
    cluster.check_admin("trash purge")
    time.sleep(3)
    cluster.dataset.write_tree("new", 30, MIB)
    cluster.check_admin("drive-model on")
    readers = multiprocessing.Process(
        target=read_corpus, args=(cluster, corpus_names, time.time() + 240), daemon=True
    )
    readers.start()
    cluster.check_admin("maintenance on --node 3")
    cluster.kill_process("node-3")
    if not IS_CONTROL:
        os.rename(f"{drive_path}.old", drive_path)
    cluster.start_node(3)
    log(cluster.check_admin("maintenance off --node 3"))
    wait_until_stably_healthy(cluster)
    log(cluster.check_admin("wait-healthy --timeout 60"), cluster.format_status())
    for node in (6, 10):
        cluster.kill_process(f"node-{node}")
        os.remove(cluster.get_drive_path(node, 0))
    readers.kill()
    cluster.start_cluster()
    cluster.check_admin("drive-model off")
    time.sleep(20)
    bad_counts = cluster.dataset.count_bad_files()
    log(cluster.format_status())
    if bad_counts:
        return f"failed reads after two failures in a healthy cluster: {bad_counts}"


run_scenario(
    check_cluster,
    drive_size="40MiB",
    zone_size="128KiB",
    scale=256,
    drives_per_node=1,
    drive_model="hdd",
)
