# Bug: K302
"""An existing cluster gets the labels of five racks of three nodes. Its groups keep three voters in
one rack, although `status` is healthy. The outage of that rack then stops the filesystem.

With --control, the labels happen to leave at most two voters of a group in a rack.
"""

import collections

from harness.calls import Call, wait_until
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

RACKS = [node % 5 if IS_CONTROL else node // 3 for node in range(15)]
BALANCE_TIMEOUT_SECONDS, CALL_TIMEOUT_SECONDS = 120, 30


def find_fullest_rack(cluster):
    """Return the rack with the most voters of shard 0, and their number."""
    voters = cluster.get_status()["shards"][0]["voters"]
    return collections.Counter(RACKS[node] for node in voters).most_common(1)[0]


def check_cluster(cluster):
    write_file(f"{cluster.mounts[0]}/before", b"data")
    wait_until(lambda: find_fullest_rack(cluster)[1] <= 2, BALANCE_TIMEOUT_SECONDS, 5)
    cluster.wait_until_healthy()
    (rack, voter_count), status = find_fullest_rack(cluster), cluster.format_status()
    log(cluster.check_admin("fsck"))
    cluster.kill_nodes([node for node in cluster.nodes if RACKS[node] == rack])
    call = Call(write_file, f"{cluster.mounts[0]}/after", b"data")
    if (outcome := call.wait_for_outcome(CALL_TIMEOUT_SECONDS)) != "ok":
        return f"rack {rack} had {voter_count} voters, status was {status}, a write is {outcome}"
    return None


run_scenario(check_cluster, nodes=len(RACKS), mounts=1, shards=1, racks=RACKS)
