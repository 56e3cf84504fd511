# Bug: K130
"""Runs the documented rolling-restart loop, and replaces each node's data drive while it is
stopped.

After a refusal it waits for the rebuild. --control waits 2 s after each node.
"""

import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    sizes = cluster.dataset.write_files({f"file-{index}": 8_000_000 for index in range(40)})
    cluster.stop_processes(["mount-0"])
    cluster.check_admin("wait-healthy")
    for node in cluster.nodes:
        if cluster.log_admin(f"maintenance on --node {node}")[0]:
            cluster.check_admin("drive-model off")  # Shortens the rebuild.
            if cluster.log_admin("wait-healthy --timeout 25")[0]:
                break
            cluster.check_admin("drive-model on")
            cluster.check_admin(f"maintenance on --node {node}")
        cluster.stop_nodes([node])
        cluster.format_drive(node, 0)
        cluster.start_nodes([node])
        cluster.check_admin(f"maintenance off --node {node}")
        time.sleep(2 if IS_CONTROL else 0)
    cluster.log_admin("status")
    cluster.start_mount()
    bad_files = cluster.dataset.find_bad_files(sizes)
    if bad_files:
        return f"{len(bad_files)} of {len(sizes)} fsynced files are lost"


run_scenario(check_cluster, mounts=1, nodes=11, shards=1, drives_per_node=1, drive_model="smr")
