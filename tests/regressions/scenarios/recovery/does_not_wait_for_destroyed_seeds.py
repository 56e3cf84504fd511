# Bug: K294
"""Three nodes of seven survive, one of which is among the five seeds. `metadata recover` must
neither hang nor run, until the survivors' `destroyed_nodes` lists the others.

With --control, the seeds include all survivors.
"""

import json
import time

from harness.calls import wait_until
from harness.commands import TIMEOUT_EXIT_STATUS
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    destroyed_nodes = cluster.get_status()["cluster_map"]["voters"][:4]
    survivors = sorted(set(cluster.nodes) - set(destroyed_nodes))
    seeds = (survivors + destroyed_nodes if IS_CONTROL else destroyed_nodes + survivors)[:5]
    cluster.kill_nodes(cluster.nodes)
    for node in survivors:
        addresses = json.dumps(list(map(cluster.get_address, seeds)))
        cluster.edit_config(node, r"^seeds = \[[^]]*]", f"seeds = {addresses}")
    cluster.start_nodes(survivors)
    time.sleep(4)
    command = f"metadata recover --destroyed {','.join(map(cluster.get_address, destroyed_nodes))}"
    cluster.log_admin(command)
    exit_status, output = cluster.log_admin(f"{command} --accept-loss", 90)
    if exit_status in (0, TIMEOUT_EXIT_STATUS) or "destroyed_nodes" not in output:
        return f"exit_status={exit_status}, expected an error that names destroyed_nodes"
    if "destroyed_nodes" not in (status := cluster.format_status()):
        return f"the status does not name destroyed_nodes: {status}"
    cluster.kill_nodes(survivors)
    cluster.change_settings({"destroyed_nodes": list(map(cluster.get_address, destroyed_nodes))})
    cluster.start_nodes(survivors)
    assert wait_until(lambda: "starts again" in cluster.log_admin(command)[1], 40)
    exit_status, output = cluster.log_admin(f"{command} --accept-loss", 90)
    if exit_status:
        return f"with destroyed_nodes, exit_status={exit_status}: {output}"


run_scenario(check_cluster, nodes=7, mounts=0, shards=1, drives_per_node=1)
