# Bug: K10
"""Recovers shard 0 from a copy while its five voters are down, and then starts them unformatted.

--control formats their metadata drives first, as metadata-recovery.md says.
"""

import os
import time

from harness.calls import call_with_timeout
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    voters = cluster.get_status()["shards"][0]["voters"]
    # File data stays off the voters, so that their absence makes no segment unreadable.
    for drive in cluster.get_status()["drives"]:
        if drive["node"] in voters:
            cluster.run_admin(f"drain --drive {drive['drive']}")
    cluster.change_settings({"trash_retention": "45s"})
    sizes = cluster.dataset.write_files({f"file-{index}": 4_000_000 for index in range(30)})
    cluster.restart_cluster()
    time.sleep(10)
    cluster.check_admin("metadata copy")
    call_with_timeout(
        lambda: [os.unlink(f"{cluster.mounts[0]}/{name}") for name in sizes], timeout=30
    )
    cluster.stop_processes(["mount-0"])
    cluster.kill_nodes(voters)
    time.sleep(3)
    cluster.check_admin(
        f"metadata recover --accept-loss --destroyed {','.join(map(cluster.get_address, voters))}"
    )
    cluster.start_mount()
    sizes |= cluster.dataset.write_files({f"new-{index}": 100_000 for index in range(10)})
    if bad_files := cluster.dataset.find_bad_files(sizes):
        raise RuntimeError(f"{len(bad_files)} files are bad directly after the recovery")
    cluster.check_admin("fsck")
    for node in voters if IS_CONTROL else []:
        cluster.format_drive(node, "metadata")
    cluster.start_nodes(voters)
    time.sleep(60)
    cluster.log_admin("metadata list")
    cluster.stop_processes(["mount-0"])
    cluster.start_mount()
    bad_files = cluster.dataset.find_bad_files(sizes)
    cluster.log_admin("fsck")
    if bad_files:
        return (
            f"{len(bad_files)} of {len(sizes)} files that were intact after the recovery are"
            f" unreadable {sorted(set(bad_files.values()))}"
        )


run_scenario(check_cluster, mounts=1, shards=1)
