# Bug: K226
"""A recovery's incomplete copy returns from the trash, and another mount changes its mode. Each
`stat` of it then takes 10 s, and root's chown fails with EPERM.

--control changes the mode of a complete file instead.
"""

import os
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
    cluster.stop_processes(["mount-0", "mount-1"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][1]["voters"])
    cluster.start_mount()
    interrupt_recovery(cluster, restored)
    cluster.check_admin(COMMAND)
    cluster.log_admin(f"trash restore {restored}")
    cluster.start_mount(1)
    name = "model" if IS_CONTROL else next(item for item in os.listdir(restored) if item != "model")
    os.open(path := f"{restored}/{name}", os.O_RDONLY)  # The kernel keeps the inode.
    os.chmod(f"{cluster.mounts[1]}/{names[1]}/{name}", 0o640)
    start_time = time.monotonic()
    outcome = get_outcome(os.chown, path, 0, 0)
    if (duration := time.monotonic() - start_time) > 4 or outcome != "ok":
        return f"root's chown of {name} returned {outcome} after {duration:.1f} s"


run_scenario(check_cluster, mounts=2, nodes=15, shards=2)
