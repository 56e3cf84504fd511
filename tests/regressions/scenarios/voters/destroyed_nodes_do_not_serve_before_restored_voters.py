# Bug: K225
"""The cluster map and a shard are recovered without three of their voters each. Later all nodes are
stopped. The nodes that were named as destroyed start again, with all others except the restored
groups' voters. Those others have forgotten the recovery, and join the old cluster map. A mount then
sees a rename undone, and a file that it fsyncs is gone once the restored voters have started.

With --control, the restored voters start with the others.
"""

import os
import re
import time

from harness.calls import start_thread
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def list_voters(cluster):
    rows = re.findall(r"^\w+ \w+ +\w+ +(\d\S*)", cluster.check_admin("metadata list"), re.M)
    return [[int(node) for node in row.split(",")] for row in rows]


def list_and_write(cluster):
    cluster.start_mount()
    names = os.listdir(cluster.mounts[0])
    write_file(f"{cluster.mounts[0]}/acknowledged", b"x" * 1000)
    return names


def check_cluster(cluster):
    mount = cluster.mounts[0]
    write_file(f"{mount}/old-name", b"")
    cluster.stop_processes(["mount-0"])
    destroyed_nodes = [node for voters in list_voters(cluster) for node in voters[:3]]
    cluster.kill_nodes(destroyed_nodes)
    time.sleep(3)
    command = f"metadata recover --destroyed {','.join(map(cluster.get_address, destroyed_nodes))}"
    cluster.check_admin(command)
    cluster.check_admin(command, "--accept-loss")
    cluster.start_mount()
    os.rename(f"{mount}/old-name", f"{mount}/new-name")
    cluster.stop_processes(["mount-0"])
    late_nodes = set() if IS_CONTROL else set().union(*list_voters(cluster))

    cluster.stop_nodes(cluster.nodes)
    cluster.start_nodes(early_nodes := sorted(set(cluster.nodes) - late_nodes))
    log("destroyed", destroyed_nodes, "started", early_nodes)
    future = start_thread(list_and_write, cluster)
    time.sleep(15)
    cluster.start_nodes(late_nodes)
    early_names = future.result(60)
    time.sleep(8)
    cluster.stop_processes(["mount-0"])
    cluster.start_mount()
    names = sorted(os.listdir(mount))
    if early_names != ["new-name"] or names != ["acknowledged", "new-name"]:
        return f"the mount listed {early_names}, fsynced `acknowledged`, and later listed {names}"


run_scenario(check_cluster, nodes=24, mounts=1, shards=1, drives_per_node=1)
