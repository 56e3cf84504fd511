# Bug: K101
"""`status` is not healthy while nothing can be written."""

import time

from harness.calls import get_outcome
from harness.files import MIB, fill_drives, write_file
from harness.scenario import run_scenario


def check_health(cluster):
    fill_drives(cluster.mounts[0])
    time.sleep(10)
    status = cluster.get_status()
    outcome = get_outcome(write_file, f"{cluster.mounts[0]}/file", bytes(MIB))
    if status["health"] == "healthy" and outcome == "ENOSPC":
        return f"status is healthy with available_bytes={status['available_bytes']}"


run_scenario(check_health, nodes=5, mounts=1, drive_size="64MiB")
