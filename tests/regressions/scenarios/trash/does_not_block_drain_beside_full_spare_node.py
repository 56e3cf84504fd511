# Bug: K231
"""On eleven nodes, one has lost one of its two drives. Most files are deleted, and another node is
drained. The only destination of the trash's columns is the small node, which is full. The trash
neither yields nor stays behind, so the drain does not end, and `status` does not say why.

--control purges the trash before the drain.
"""

import os
import time

from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.inject_fault(10, 0, "dead")
    cluster.dataset.write_tree("kept", 8, MIB)
    time.sleep(5)
    file_count = int(0.65 * cluster.get_status()["capacity_bytes"] / (4 * MIB))
    names = cluster.dataset.write_tree("deleted", file_count, 4 * MIB)
    cluster.wait_until_healthy()
    for name in names:
        os.unlink(cluster.dataset.get_path(name))
        del cluster.dataset.sizes[name]
    time.sleep(3)
    if IS_CONTROL:
        cluster.check_admin("trash purge")
    exit_status, output = cluster.log_admin("drain --node 1 --wait", timeout=60)
    if exit_status:
        for command in ("status", "space", "list-nodes"):
            cluster.log_admin(command)
        return f"after 60 s: {output.splitlines()[-1]}; status: {cluster.format_status()}"
    assert not cluster.dataset.count_bad_files()


run_scenario(check_cluster, mounts=1, nodes=11, shards=1, drive_size="64MiB")
