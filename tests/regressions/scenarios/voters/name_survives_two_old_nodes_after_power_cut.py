# Expected violation: ^the completed mkdir was undone$
# Bug: K3
"""Three voters commit a name. After a power cut, two of them have old copies of all their drives,
and the third stays down. No trace of the name remains.

With --control, only their metadata drives are old, and the group waits for the third voter.
"""

import os
import time

from harness.calls import Call, call_with_timeout
from harness.commands import check_command
from harness.scenario import IS_CONTROL, run_scenario

OLD_DRIVES = ("metadata",) if IS_CONTROL else ("metadata", 0)


def check_cluster(cluster):
    voters = cluster.get_status()["shards"][0]["voters"]
    time.sleep(3)
    cluster.kill_nodes(voters)
    paths = [cluster.get_drive_path(node, drive) for node in voters[:2] for drive in OLD_DRIVES]
    for path in paths:
        check_command("cp", "--sparse=always", path, f"{path}.old")
    cluster.start_nodes(voters[:3])
    call_with_timeout(os.mkdir, f"{cluster.mounts[0]}/directory")
    cluster.cut_power(voters[:3])
    for path in paths:
        os.rename(f"{path}.old", path)
    cluster.start_nodes(voters[:2] + voters[3:])
    if Call(os.stat, f"{cluster.mounts[1]}/directory").wait_for_outcome(40) == "ENOENT":
        return "the completed mkdir was undone"


run_scenario(
    check_cluster,
    drives_per_node=1,
    nodes=5,
    shards=1,
    drive_size="32MiB",
    metadata_drive_size="16MiB",
)
