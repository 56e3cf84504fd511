# Bug: K106
"""SIGTERM to the process of an earlier mount unmounts its successor, so checkpoints go to the
host's own filesystem.
"""

import os
import subprocess
import time

from harness.commands import BINARY
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def start_mount(cluster, name, path):
    process = subprocess.Popen(
        [BINARY, "mount", "--config", f"{cluster.directory}/mount.toml", path],
        stderr=subprocess.DEVNULL,
    )
    write_file(f"{cluster.directory}/pids/{name}.pid", str(process.pid).encode())
    while not os.path.ismount(path):
        if process.poll() is not None:
            raise RuntimeError(f"{name} exited with {process.returncode}")
        time.sleep(0.05)
    return process


def test_remount(cluster):
    host_path, container_path = (
        f"{cluster.scratch_directory}/host",
        f"{cluster.scratch_directory}/container",
    )
    for path in (host_path, container_path):
        os.mkdir(path)
        cluster.mounts.append(path)
    old_process = start_mount(cluster, "old-mount", host_path)
    subprocess.run(["mount", "--bind", host_path, container_path], check=True)
    subprocess.run(["umount", host_path], check=True)
    new_process = start_mount(cluster, "new-mount", host_path)
    if IS_CONTROL:
        subprocess.run(["umount", container_path], check=True)
    else:
        old_process.terminate()
    old_process.wait(30)
    time.sleep(2)

    os.makedirs(f"{host_path}/job", exist_ok=True)
    write_file(f"{host_path}/job/rank0.tmp", b"weights")
    os.rename(f"{host_path}/job/rank0.tmp", f"{host_path}/job/rank0.pt")
    if not os.path.exists(f"{cluster.mounts[0]}/job/rank0.pt"):
        return (
            "the fsynced checkpoint is not in the cluster; exit codes: old mount"
            f" {old_process.poll()}, new mount {new_process.poll()}"
        )


run_scenario(test_remount, nodes=6, mounts=1)
