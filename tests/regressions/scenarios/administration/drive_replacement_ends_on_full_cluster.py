# Bug: K214
"""The waits of the procedure that replaces a drive never end on a full cluster.

--control does not fill the cluster.
"""

import re
import time
from pathlib import Path

from harness.calls import wait_until
from harness.files import fill_drives
from harness.scenario import IS_CONTROL, run_scenario

PROCEDURE_PATH = Path(__file__).parents[4] / "docs/operations/drives.md"


def check_cluster(cluster):
    [command] = set(re.findall(r"shinglefs (wait-healthy[ a-z-]*)", PROCEDURE_PATH.read_text()))
    if not IS_CONTROL:
        fill_drives(cluster.mounts[0])
        time.sleep(5)
    cluster.stop_nodes([4])
    assert wait_until(lambda: "is down" in cluster.format_status(), 60, 0.2)
    if cluster.log_admin(f"{command} --timeout 2")[0] == 0:
        return f"`{command}` succeeds beside a node that is down"
    cluster.start_nodes([4])
    exit_status, output = cluster.log_admin(f"{command} --timeout 60")
    if exit_status:
        return f"`{command}` failed: {output.splitlines()[-1]}"


run_scenario(check_cluster, nodes=5, mounts=1, drive_size="64MiB")
