# Bug: K29
"""Copies the metadata, retires one node, and recovers shard 0 from the copy. Two nodes then fail.

--control leaves out `remove --node`, so the retired node's drives stay in the cluster map.
"""

import time

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    sizes = cluster.dataset.write_files({f"file-{index}": 4_000_000 for index in range(30)})
    cluster.restart_cluster()
    time.sleep(20)
    cluster.check_admin("metadata copy")
    voters = cluster.get_status()["shards"][0]["voters"]
    retired_node, *other_nodes = [node for node in reversed(cluster.nodes) if node not in voters]
    cluster.check_admin(f"drain --node {retired_node} --wait")
    cluster.stop_nodes([retired_node])
    if not IS_CONTROL:
        cluster.check_admin(f"remove --node {retired_node}")
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][0]["voters"])
    cluster.check_admin(
        f"metadata recover --accept-loss --destroyed {cluster.get_address(retired_node)}"
    )
    cluster.start_mount()
    # The loss of a file that the cleaner has moved since the copy is documented.
    for name in cluster.dataset.find_bad_files(sizes):
        del sizes[name]
    time.sleep(5)
    wait_until(lambda: cluster.get_status().get("degraded_segment_count") == 0, 90, 2)
    cluster.log_admin("status")
    degraded_count = cluster.get_status()["degraded_segment_count"]
    cluster.kill_nodes(other_nodes[:2])
    cluster.stop_processes(["mount-0"])
    cluster.start_mount()
    bad_files = cluster.dataset.find_bad_files(sizes)
    if degraded_count or bad_files:
        return (
            f"{degraded_count} segments were not rebuilt within 90 s; with two failed nodes,"
            f" {len(bad_files)} of {len(sizes)} files are unreadable"
        )


run_scenario(check_cluster, mounts=1, nodes=13)
