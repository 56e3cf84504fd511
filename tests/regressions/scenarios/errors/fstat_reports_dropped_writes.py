# Bug: K42
"""After its writes are dropped, the writer's fstat shows the old size without an error."""

import os

from harness.calls import get_outcome, wait_until
from harness.dropped_writes import drop_writes
from harness.scenario import run_scenario


def check_cluster(cluster):
    os.mkdir(directory := f"{cluster.mounts[0]}/run")
    descriptor = os.open(f"{directory}/file", os.O_WRONLY | os.O_CREAT)
    with drop_writes(cluster, cluster.mounts[0], "mount-0"):
        os.write(descriptor, b"data")
        assert os.fstat(descriptor).st_size == 4
    assert get_outcome(os.fsync, descriptor) == "EIO"
    outcome = get_outcome(wait_until, lambda: os.fstat(descriptor).st_size == 0, 60)
    assert os.stat(f"{directory}/file").st_size == 0
    assert os.fstat(os.open(f"{directory}/file", os.O_WRONLY)).st_size == 0
    assert get_outcome(os.close, descriptor) == "EIO"
    return f"the outcome of fstat is {outcome}, expected EIO" if outcome != "EIO" else None


run_scenario(check_cluster, nodes=5)
