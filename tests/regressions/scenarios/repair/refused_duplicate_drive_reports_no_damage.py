# Bug: K88
"""Node 5 starts with an additional drive, which is an old copy of a drive of node 3. The cluster
refuses it.

With --control node 5 restarts without the copy.
"""

import subprocess
import time

from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    copy_path = cluster.get_drive_path(5, 2)
    subprocess.run(["cp", "--sparse=always", cluster.get_drive_path(3, 0), copy_path], check=True)
    cluster.dataset.write_tree("d", 90, 4 * MIB)
    if not IS_CONTROL:
        cluster.edit_config(5, '.drive",\n]', f'.drive",\n    "{copy_path}",\n]')
    cluster.kill_process("node-5")
    cluster.start_node(5)
    for _ in range(6):
        time.sleep(15)
        report_count = cluster.read_log("node-5").count("a column is damaged")
        log(f"{report_count} damage reports;", cluster.format_status())
    repair_bytes = cluster.get_status()["repair_bytes_written"]
    if report_count > 0 and repair_bytes > 0:
        return (
            f"node 5 reported {report_count} intact columns as damaged, and repair wrote"
            f" {repair_bytes // MIB} MiB; failed reads: {cluster.dataset.count_bad_files()}"
        )


run_scenario(check_cluster, drive_size="64MiB")
