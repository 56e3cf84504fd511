# Bug: K226
"""A recovery is interrupted while it copies a file, and is repeated. A later `trash restore` of the
directory returns the incomplete copy. Its owner is (uid_t) -1, so unlink, chown and chmod fail with
EOVERFLOW even for root, and the directory can never be removed.

--control does not interrupt the recovery.
"""

import os
import shutil
import time

from harness.calls import get_outcome
from harness.files import MIB, generate_bytes, write_file
from harness.interrupted_recoveries import COMMAND, interrupt_recovery
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories


def check_cluster(cluster):
    names = create_shard_directories(cluster.mounts[0], 2)
    restored, intact = (f"{cluster.mounts[0]}/{names[shard]}" for shard in (1, 0))
    write_file(f"{restored}/model", generate_bytes(1, 200 * MIB))
    time.sleep(8)  # The cleaner converts the staging segments.
    cluster.check_admin("metadata copy")
    os.rename(f"{restored}/model", f"{intact}/model")
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][1]["voters"])
    cluster.start_mount()
    if not IS_CONTROL:
        interrupt_recovery(cluster, restored)
    cluster.check_admin(COMMAND)
    cluster.log_admin(f"trash restore {restored}")
    if (outcome := get_outcome(shutil.rmtree, restored)) != "ok":
        return f"root cannot remove {os.listdir(restored)}: {outcome}"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)
