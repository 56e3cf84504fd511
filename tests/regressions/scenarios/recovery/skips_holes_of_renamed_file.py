# Bug: K121
"""A recovery copies a renamed sparse file by reading all of its holes, and prints nothing
meanwhile. For one file of 16 TiB with 4 MB of data, the command exceeds the timeout.

--control does not extend the file.
"""

import os
import time

from harness.files import generate_bytes, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

TIMEOUT_SECONDS = 75


def check_cluster(cluster):
    names = create_shard_directories(cluster.mounts[0], 2)
    source, target = (f"{cluster.mounts[0]}/{names[shard]}/data.mdb" for shard in (1, 0))
    write_file(source, generate_bytes("data", 4_000_000))
    if not IS_CONTROL:
        os.truncate(source, 16 << 40)
    time.sleep(5)
    cluster.check_admin("metadata copy")
    os.rename(source, target)
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][1]["voters"])
    exit_status, _ = cluster.log_admin("metadata recover --accept-loss", timeout=TIMEOUT_SECONDS)
    if exit_status:
        return f"the recovery did not succeed within {TIMEOUT_SECONDS} s"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)
