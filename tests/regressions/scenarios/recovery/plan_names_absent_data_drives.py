# Bug: K216
"""The plan of a recovery does not say that a data drive, which may hold a later copy, has failed.

--control fails no data drive.
"""

import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.check_admin("metadata copy")
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.nodes)
    if not IS_CONTROL:
        cluster.stop_nodes([3])
        with open(cluster.get_drive_path(3, 0), "wb"):
            pass
        cluster.start_node(3)
    deadline = time.monotonic() + 120
    while (result := cluster.log_admin("metadata recover"))[0] and time.monotonic() < deadline:
        time.sleep(2)
    assert result[0] == 0
    if ("1 data drives of nodes 3 are absent" in result[1]) == IS_CONTROL:
        return f"the plan is {result[1]!r}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)
