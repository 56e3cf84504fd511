# Bug: K77
"""Raises five nodes to 24 shards, creates directories, and restarts the cluster.

The metadata drives have 64 zones, like the default one. Their small size only shortens the run.
--control keeps the four shards.
"""

import concurrent.futures
import os
import random
import signal
import time

from harness.calls import call_with_timeout
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario


def run_writer(cluster, writer_index):
    """Return the first error, or None. It keeps only empty directories, so the metadata stays
    small.
    """
    try:
        for index in range(400):
            directory = f"{cluster.mounts[0]}/directory-{writer_index}-{index}"
            os.mkdir(directory)
            # Any command lengthens the log. A large one only does so faster.
            os.setxattr(directory, "user.note", random.randbytes(20_000))
            os.removexattr(directory, "user.note")
    except OSError as error:
        return error


def check_cluster(cluster):
    sizes = cluster.dataset.write_files({f"file-{index}": 100_000 for index in range(10)})
    code, _ = cluster.log_admin(f"set-shards {4 if IS_CONTROL else 24}")
    if code == 1:
        return None
    errors = list(
        concurrent.futures.ThreadPoolExecutor(4).map(
            lambda index: run_writer(cluster, index), range(4), timeout=150
        )
    )
    log("errors of the writers:", errors)
    time.sleep(10)
    cluster.log_admin("status")
    failures = []
    try:
        call_with_timeout(os.unlink, f"{cluster.mounts[0]}/{sizes.popitem()[0]}", timeout=40)
    except OSError as error:
        failures.append(f"unlink fails with {error!r}")
    cluster.stop_processes(["mount-0"], signal.SIGKILL)
    try:
        cluster.restart_cluster()
        failures += [
            f"{name}: {description}"
            for name, description in cluster.dataset.find_bad_files(sizes, 45).items()
        ]
    except (TimeoutError, RuntimeError) as error:
        failures.append(f"after a restart, reading ends with {error!r}")
    status = cluster.get_status()
    log(
        "after the restart:",
        status["health"],
        [problem["description"] for problem in status["problems"][:2]],
    )
    return failures


run_scenario(check_cluster, mounts=1, nodes=5, metadata_drive_size="16MiB")
