# Bug: K112
"""Kills a mount under a checkpoint writer, and restarts it after 2 s, as `shinglefs-mount@.service`
does.

--control suspends the writer until the new mount exists.
"""

import glob
import os
import signal
import threading
import time

from harness.calls import wait_until
from harness.cluster import log
from harness.files import generate_bytes, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    confirmed_sizes, is_stopped, is_enabled = {}, threading.Event(), threading.Event()

    def write_checkpoints():
        while is_enabled.wait() and not is_stopped.wait(0.005):
            name = f"run/step-{len(confirmed_sizes)}"
            try:
                os.makedirs(f"{cluster.mounts[0]}/run", exist_ok=True)
                write_file(f"{cluster.mounts[0]}/{name}.tmp", generate_bytes(name, 10_000))
                os.rename(f"{cluster.mounts[0]}/{name}.tmp", f"{cluster.mounts[0]}/{name}")
                confirmed_sizes[name] = 10_000
            except OSError:
                pass

    is_enabled.set()
    (writer := threading.Thread(target=write_checkpoints, daemon=True)).start()
    time.sleep(1)
    cluster.stop_processes(["mount-0"], signal.SIGKILL)
    if IS_CONTROL:
        is_enabled.clear()
    time.sleep(2)
    cluster.start_process(
        "mount-0",
        [
            "mount",
            "--config",
            f"{cluster.directory}/mount.toml",
            "--source",
            "restarted",
            cluster.mounts[0],
        ],
    )
    assert wait_until(
        lambda: f"restarted {cluster.mounts[0]} " in open("/proc/self/mounts").read(), 60
    )
    is_enabled.set()
    time.sleep(1)
    is_stopped.set()
    writer.join(60)
    bad_files = cluster.dataset.find_bad_files(confirmed_sizes)
    cluster.stop_processes(["mount-0"])
    log("files below the mount point:", len(glob.glob(f"{cluster.mounts[0]}/run/*")))
    if bad_files:
        return (
            f"{len(bad_files)} of {len(confirmed_sizes)} fsynced and renamed files are lost:"
            f" {set(bad_files.values())}"
        )


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)
