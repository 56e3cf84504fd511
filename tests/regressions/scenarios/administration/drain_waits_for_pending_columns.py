# Bug: K131
"""Drains a newly added node while columns are being moved to it, and stops it some seconds after
"drained".

--control repeats `drain --wait` after that move has ended.
"""

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.check_admin("drain --node 5 --wait")
    cluster.stop_nodes([5])
    cluster.check_admin("remove --node 5")
    cluster.check_admin("drive-model off")
    cluster.dataset.write_files({f"file-{index}": 24_000_000 for index in range(20)})
    cluster.check_admin("drive-model on")
    cluster.start_nodes([5])
    assert wait_until(
        lambda: '"Open"' in cluster.run_admin("zone-map --node 5 --drive 0 --json")[1], 90, 0.05
    )
    cluster.check_admin("drain --node 5 --wait")
    wait_until(lambda: cluster.get_status()["pending_repair_bytes"], 10, 0.1)
    if IS_CONTROL:
        cluster.check_admin("drain --node 5 --wait")
    cluster.stop_nodes([5])
    _, output = cluster.log_admin("remove --node 5")
    cluster.log_admin("fsck")
    if "holds a column" in output:
        return output


run_scenario(
    check_cluster,
    mounts=1,
    nodes=6,
    shards=1,
    drives_per_node=1,
    drive_model="smr",
    zone_size="8MiB",
    drive_size="512MiB",
)
