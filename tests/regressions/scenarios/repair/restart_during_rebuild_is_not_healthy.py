# Bug: K66
"""A drive is replaced, and its rebuild is slow. The cluster restarts several times, and `status` is
polled.

With --control the cluster does not restart.
"""

import collections
import concurrent.futures
import functools
import operator
import os
import signal
import time

from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

NODE_COUNT = 12


def poll_status(cluster, duration):
    """Return (health, degraded_segment_count) of each status, in the order of the requests."""

    def run_poller(end_time):
        samples = []
        while (start_time := time.time()) < end_time:
            status = cluster.get_status()
            samples.append((start_time, status["health"], status.get("degraded_segment_count")))
        return samples

    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        return [
            sample[1:]
            for sample in sorted(
                functools.reduce(
                    operator.iadd, executor.map(run_poller, [time.time() + duration] * 2), []
                )
            )
        ]


def check_cluster(cluster):
    cluster.dataset.write_tree("d", 80, 4 * MIB)
    cluster.stop_cluster()
    cluster.change_settings({"repair_bytes_per_second": "64KiB"})
    os.remove(cluster.get_drive_path(11, 0))
    cluster.start_cluster()
    time.sleep(8)
    log(cluster.format_status())
    false_round_count, false_wait_count, round_count = 0, 0, 15
    for _ in range(round_count):
        if not IS_CONTROL:
            for node in range(NODE_COUNT):
                cluster.send_signal(f"node-{node}", signal.SIGKILL)
            time.sleep(1.5)
            cluster.start_nodes(range(NODE_COUNT))
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            wait_result = executor.submit(cluster.run_admin, "wait-healthy --timeout 6")
            samples = poll_status(cluster, 6)
        final_count = cluster.get_status().get("degraded_segment_count")
        log(
            dict(collections.Counter(samples)),
            f"wait-healthy={wait_result.result()[0]} final_count={final_count}",
        )
        if final_count:
            false_round_count += ("healthy", 0) in samples
            false_wait_count += wait_result.result()[0] == 0
    if false_round_count + false_wait_count > 0:
        return (
            f"with degraded segments, status was healthy in {false_round_count} of {round_count}"
            f" rounds, and wait-healthy succeeded in {false_wait_count}"
        )


run_scenario(check_cluster, drive_size="64MiB")
