# Bug: K302
"""Three of five racks are down beyond the grace period, so a voter is replaced in a rack that has
two. That rack keeps three voters after the others return, although `status` is healthy. Its outage
then stops the filesystem.

With --control, the racks return within the grace period.
"""

import collections
import time

from harness.calls import Call, wait_until
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

# The first voters of the map are the nodes 0 to 4, and those of the shard 5 to 9.
RACKS = [2, 2, 3, 3, 4, 0, 0, 1, 1, 2, 0, 1, 3, 4, 4]
# Balancing starts after 30 s without a change, and each move takes 10 s.
BALANCE_TIMEOUT_SECONDS, CALL_TIMEOUT_SECONDS = 120, 30


def find_fullest_rack(cluster):
    """Return the rack with the most voters of shard 0, and their number."""
    voters = cluster.get_status()["shards"][0]["voters"]
    return collections.Counter(RACKS[node] for node in voters).most_common(1)[0]


def check_cluster(cluster):
    assert find_fullest_rack(cluster)[1] == 2
    write_file(f"{cluster.mounts[0]}/before", b"data")
    cluster.kill_nodes(nodes := [node for node in cluster.nodes if RACKS[node] >= 2])
    time.sleep(1 if IS_CONTROL else 25)
    cluster.start_nodes(nodes)
    cluster.wait_until_healthy()
    wait_until(lambda: find_fullest_rack(cluster)[1] <= 2, BALANCE_TIMEOUT_SECONDS, 5)
    (rack, voter_count), status = find_fullest_rack(cluster), cluster.format_status()
    log(cluster.check_admin("fsck"))
    cluster.kill_nodes([node for node in cluster.nodes if RACKS[node] == rack])
    call = Call(write_file, f"{cluster.mounts[0]}/after", b"data")
    if (outcome := call.wait_for_outcome(CALL_TIMEOUT_SECONDS)) != "ok":
        return f"rack {rack} had {voter_count} voters, status was {status}, a write is {outcome}"
    return None


settings = {"grace_period": "15s"}
run_scenario(check_cluster, nodes=len(RACKS), mounts=1, shards=1, racks=RACKS, settings=settings)
