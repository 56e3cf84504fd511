# Bug: K169
"""`drain` counts the metadata drive of a dead node as space for the drained voters, and never ends.

--control leaves that node running.
"""

import time

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.wait_until_healthy()
    if not IS_CONTROL:
        cluster.kill_nodes([6])
        assert wait_until(lambda: " is lost" in cluster.format_status(), 30)
        time.sleep(30)
    if cluster.log_admin("drain --node 5 --dry-run")[0]:
        return None
    exit_status, output = cluster.log_admin("drain --node 5 --wait", timeout=90)
    cluster.log_admin("list-nodes")
    if exit_status:
        return f"after 90 s: {output.splitlines()[-1]}; status: {cluster.format_status()}"


run_scenario(check_cluster, mounts=1, nodes=7, shards=40, node_grace_period="5s")
