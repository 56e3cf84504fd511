# Bug: K69
"""Corrupts one block, and restarts its node while `scrub --node --wait` runs.

A stall of the drive stands for the hours that a scrub of a real drive takes. --control does not
restart the node.
"""

import concurrent.futures
import random
import re
import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"file": 30_000_000})
    time.sleep(3)
    layout = cluster.run_admin(f"file-info {cluster.mounts[0]}/file")[1].split("8+2, sealed")[1]
    node, zone = re.search(r"^\d +(\d+) +\w{16} +(\d+) ", layout, re.M).groups()
    cluster.check_admin(f"drive-fault --node {node} --drive 0 bit-flip:{zone}:20:5")
    for _ in range(10):
        cluster.check_admin("wait-healthy --timeout 60")
        cluster.check_admin(f"drive-fault --node {node} --drive 0 stall:5000")
        scrub = concurrent.futures.ThreadPoolExecutor(1).submit(
            cluster.log_admin, f"scrub --node {node} --wait"
        )
        time.sleep(random.uniform(2, 2.5))
        if not IS_CONTROL:
            cluster.stop_nodes([node])
            cluster.start_nodes([node])
        code, output = scrub.result()
        if code == 0:
            time.sleep(3)
            cluster.log_admin(f"scrub --node {node} --wait")
            if "reported 0 damaged" in output:
                return f"with one corrupt block, the scrub exited with 0: {output.splitlines()[-1]}"
            return None
        time.sleep(3)
    return None


run_scenario(check_cluster, mounts=1, nodes=10, drives_per_node=1, shards=1)
