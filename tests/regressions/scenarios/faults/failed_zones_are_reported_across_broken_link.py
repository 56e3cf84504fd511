# Bug: K119
"""One node cannot reach the shard's leader, and a head of one of its drives fails. The control has
no partition.
"""

import os
import time

from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    data = os.urandom(8 * MIB)
    for index in range(30):
        write_file(f"{cluster.mounts[0]}/file{index}", data)
    status = cluster.get_status()
    leader = status["shards"][0]["leader"]
    node = max(
        set(cluster.nodes) - {*status["shards"][0]["voters"], *status["cluster_map"]["voters"]}
    )
    if not IS_CONTROL:
        cluster.network.cut_link(node, leader)
    assert cluster.run_admin(f"drive-fault --node {node} --drive 0 dead-head:0:2")[0] == 0
    time.sleep(60)
    code, fsck_output = (
        cluster.run_admin("wait-healthy --timeout 30")[0],
        cluster.run_admin("fsck")[1][-120:],
    )
    status = cluster.get_status()
    log(
        "wait-healthy exit code",
        code,
        "repair_bytes_written",
        status["repair_bytes_written"],
        [problem["description"] for problem in status["problems"]],
        fsck_output,
    )
    if code == 0 and " 0 of them degraded" not in fsck_output:
        return f"the cluster is healthy, but fsck prints: {fsck_output}"


run_scenario(check_cluster, drive_size="64MiB", shards=1, mounts=1, has_network_faults=True)
