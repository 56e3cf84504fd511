# Bug: K903
"""`trash restore` fails if a restored file has unreadable bytes.

A process keeps the deleted file open, and three drives of one of its segments fail. The control
closes the file.
"""

import os
import time

from harness.calls import wait_until
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario


def is_loss_known(cluster):
    """The shard reports the segments of the kept file once its map has the three failures."""
    return cluster.get_status()["health"] == "unavailable"


def check_cluster(cluster):
    cluster.dataset.write_files({"file": 16 * MIB, "kept": 16 * MIB})
    columns = max(cluster.list_segments(["file"]).values(), key=len)
    path = cluster.dataset.get_path("file")
    with open(path, "rb") as file:
        if IS_CONTROL:
            file.close()
        os.unlink(path)
        # A mount reports a close with its next keep-alive.
        time.sleep(4 if IS_CONTROL else 0)
        for column in columns[:3]:
            cluster.inject_fault(column.node, 0, "dead")
        cluster.run_admin("scrub")
        assert wait_until(lambda: is_loss_known(cluster), 30)
        exit_status, output = cluster.log_admin(f"trash restore {path}")
    assert os.path.exists(path), output
    if exit_status == 0:
        return "`trash restore` exited with 0"
    assert "cannot be read" in output, output


run_scenario(check_cluster, mounts=1, nodes=10, drives_per_node=1, shards=1, drive_model="none")
