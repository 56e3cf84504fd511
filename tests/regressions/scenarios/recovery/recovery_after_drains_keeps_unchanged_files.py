# Bug: K730
"""Three of ten nodes are drained and removed, so all data is rewritten narrower. The shard is then
recovered from its copy. Files that nobody has changed must be readable: moved data is kept for two
copy periods, unless its space is needed, and a drain keeps full redundancy.

--control runs `metadata copy` after the drains.
"""

import re
import time

from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

DRAINED_NODE_COUNT = 3


def check_cluster(cluster):
    cluster.dataset.write_tree("directory", 40, MIB)
    time.sleep(3)
    listing = cluster.check_admin("metadata copy")
    holders = re.search(r"shard 0 +yes +\S+ +(\S+)", listing)[1].split(",")
    # The drain of a holder replaces the copies, but at its start.
    nodes = [node for node in cluster.nodes if str(node) not in holders][:DRAINED_NODE_COUNT]
    for node in nodes:
        cluster.check_admin(f"drain --node {node} --wait")
        cluster.stop_nodes([node])
        cluster.check_admin(f"remove --node {node}")
    cluster.wait_until_healthy()
    assert not cluster.dataset.count_bad_files()
    log(listing := cluster.check_admin("metadata copy" if IS_CONTROL else "metadata list"))

    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(re.search(r"shard 0 +yes +(\S+)", listing)[1].split(","))
    destroyed_flag = "--destroyed " + ",".join(map(cluster.get_address, nodes))
    log(cluster.check_admin("metadata recover", destroyed_flag))
    cluster.check_admin("metadata recover --accept-loss", destroyed_flag)
    cluster.start_mount()
    if counts := cluster.dataset.count_bad_files():
        return f"of {len(cluster.dataset.sizes)} unchanged files, the recovery has left {counts}"


run_scenario(check_cluster, mounts=1, nodes=10, shards=1)
