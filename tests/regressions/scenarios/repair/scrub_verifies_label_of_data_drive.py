# Bug: K33
"""Scrub does not find a damaged label in zone 0 of a data drive.

--control damages a column instead.
"""

from harness.calls import wait_until
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"file": 8 * MIB})
    column = next(iter(cluster.list_segments().values()))[0]
    cluster.stop_processes(["mount-0"])
    cluster.inject_fault(column.node, 0, f"bit-flip:{column.zone if IS_CONTROL else 0}:0:0")
    expected = "reported 1 damaged" if IS_CONTROL else "1 drives with a damaged label"
    if expected not in (output := cluster.check_admin("scrub --wait")):
        return f"scrub missed the flipped bit: {output}"
    if not IS_CONTROL:
        assert wait_until(lambda: f"--drive {column.drive}" in cluster.run_admin("status")[1], 30)


run_scenario(check_cluster, drives_per_node=1, mounts=1, nodes=6)
