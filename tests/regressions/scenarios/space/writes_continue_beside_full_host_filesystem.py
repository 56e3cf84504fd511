# Bug: K86
"""12 nodes, 80% full. The host filesystem below the data drives of node 3 runs out of space.

With --control that filesystem keeps its free space.
"""

import errno
import os
import shutil
import subprocess
import time

from harness.cluster import log
from harness.commands import check_command
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

WRITE_TIMEOUT = 100


def check_cluster(cluster):
    host_directory = cluster.scratch_directory
    check_command(f"mount -t tmpfs -o size={140 * MIB} tmpfs {host_directory}")
    cluster.stop_cluster()
    for index in range(2):
        path = f"{host_directory}/data-{index}.drive"
        subprocess.run(
            ["cp", "--sparse=always", cluster.get_drive_path(3, index), path], check=True
        )
        os.remove(cluster.get_drive_path(3, index))
        os.symlink(path, cluster.get_drive_path(3, index))
    cluster.start_cluster()
    cluster.wait_until_healthy()
    cluster.dataset.write_tree("d", 240, 4 * MIB)
    if not IS_CONTROL:
        with open(f"{host_directory}/other-data", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(host_directory).free)
    log(cluster.format_status())
    for round_index in range(8):
        start = time.time()
        try:
            cluster.dataset.write_tree(f"r{round_index}-", 4, 4 * MIB, WRITE_TIMEOUT)
        except TimeoutError:
            status = cluster.format_status()
            failure_count = cluster.read_log("mount-0").count("append failed")
            return (
                f"a write of 16 MiB has not returned after {WRITE_TIMEOUT} s and {failure_count}"
                f" failed appends; status: {status}"
            )
        except OSError as error:
            if error.errno != errno.ENOSPC:
                return f"the write failed with {error}"
            return None
        log(f"round {round_index}: {time.time() - start:.1f} s;", cluster.format_status())
    bad_counts = cluster.dataset.count_bad_files()
    if bad_counts:
        return f"all writes returned; failed reads: {bad_counts}"


run_scenario(check_cluster, drive_size="64MiB")
