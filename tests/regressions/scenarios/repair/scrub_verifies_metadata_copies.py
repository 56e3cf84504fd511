# Bug: K134
"""Flips one bit in each metadata copy, scrubs, and plans a recovery from the copies.

--control flips no bit.
"""

import json

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({f"file-{index}": 0 for index in range(2000)})
    cluster.check_admin("metadata copy")
    for node in [] if IS_CONTROL else cluster.nodes:
        for row in json.loads(cluster.run_admin(f"zone-map --node {node} --drive 0 --json")[1]):
            if row["state"] != "Empty":
                cluster.check_admin(
                    f"drive-fault --node {node} --drive 0 bit-flip:{row['zone']}:6:100"
                )
    is_scrub_clean = "reported 0 damaged" in cluster.check_admin("scrub --wait")
    cluster.check_admin("metadata list")
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.nodes)
    code, output = cluster.log_admin("metadata recover")
    if is_scrub_clean and code != 0:
        return output.splitlines()[-1]


run_scenario(check_cluster, mounts=1, nodes=5, shards=1, drives_per_node=1)
