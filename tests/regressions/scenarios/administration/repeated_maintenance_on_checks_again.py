# Bug: K67
"""Puts a node in maintenance; two other nodes then fail; `maintenance on` is repeated before the
stop.

--control leaves out the first `maintenance on`.
"""

import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    node, *failed_nodes = cluster.get_status()["shards"][0]["voters"][:3]
    cluster.dataset.write_files({f"file-{index}": 4_000_000 for index in range(10)})
    if not IS_CONTROL:
        cluster.check_admin(f"maintenance on --node {node}")
    cluster.kill_nodes(failed_nodes)
    time.sleep(6)
    cluster.log_admin(f"maintenance on --node {node} --dry-run")
    if cluster.log_admin(f"maintenance on --node {node} --timeout 30")[0]:
        return None
    cluster.stop_nodes([node])
    time.sleep(6)
    status = cluster.get_status()
    if status["health"] == "unavailable":
        return (
            f"after stopping a node that 'may be stopped', health is {status['health']}:"
            f" {status['problems'][0]['description']}"
        )


run_scenario(check_cluster, mounts=1, shards=1)
