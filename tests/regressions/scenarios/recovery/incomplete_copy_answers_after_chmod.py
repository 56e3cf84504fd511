# Bug: K226
"""A recovery's incomplete copy returns from the trash, and another mount changes its mode. Each
`stat` of it then takes 10 s, and root's chown fails with EPERM.

--control changes the mode of a complete file instead.
"""

import os
import subprocess
import time

from harness.calls import get_outcome, wait_until
from harness.files import MIB, generate_bytes, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

COMMAND = "metadata recover --accept-loss"


def interrupt_recovery(cluster, directory):
    config_path = f"{cluster.directory}/admin.toml"
    process = subprocess.Popen([cluster.binary, *COMMAND.split(), "--config", config_path])

    def has_temporary_file():
        return get_outcome(os.listdir, directory) == "ok" and len(os.listdir(directory)) > 1

    assert wait_until(lambda: has_temporary_file() or process.poll() is not None, 60, 0.01)
    process.kill()
    process.wait()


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
