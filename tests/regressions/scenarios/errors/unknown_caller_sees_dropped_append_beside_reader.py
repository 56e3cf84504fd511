# Possible violation: ^the writer's fstat returned the size 0$
# Bug: K42
"""On a mount in its own pid namespace, a writer's fstat omits a dropped append beside a reader."""

import os

from harness.calls import get_outcome
from harness.dropped_writes import drop_writes
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario


def check_cluster(cluster):
    mount = start_isolated_mount(cluster)
    path = f"{mount}/log"
    writer = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    with drop_writes(cluster, mount, "container"):
        os.write(writer, b"data")
    assert get_outcome(os.fsync, writer) == "EIO"
    os.open(path, os.O_RDONLY)
    if get_outcome(os.fstat, writer) == "ok" and os.fstat(writer).st_size == 0:
        return "the writer's fstat returned the size 0"


run_scenario(check_cluster, nodes=5, mounts=1)
