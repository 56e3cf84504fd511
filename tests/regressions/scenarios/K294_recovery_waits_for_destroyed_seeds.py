"""Three nodes of seven survive, one of which is among the five seeds. `metadata recover` passes its
check of the seeds and restores the groups, but the map's leader never serves, so the command hangs.

With --control, the seeds include all survivors.
"""

import json
import time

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
    if exit_status == TIMEOUT_EXIT_STATUS or (exit_status and "seeds" not in output):
        return f"exit_status={exit_status}, expected a recovery or an error that names the seeds"


run_scenario(check_cluster, nodes=7, mounts=0, shards=1, drives_per_node=1)
