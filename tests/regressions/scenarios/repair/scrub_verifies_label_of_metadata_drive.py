# Bug: K33
"""Scrub does not find a damaged label on a metadata drive.

--control damages the label of a data drive.
"""

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    for block in range(2):
        cluster.inject_fault(3, 0 if IS_CONTROL else "metadata", f"bit-flip:0:{block}:0")
    output = cluster.check_admin("scrub --wait")
    if "damaged label" not in output:
        return f"scrub missed the flipped bits: {output}"
    expected = "node 3 has a damaged label"
    if not IS_CONTROL and not wait_until(lambda: expected in cluster.format_status(), 30):
        return f"status does not name the drive: {cluster.format_status()}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)
