"""A mount to which its callers are unknown."""

import os
import subprocess

from harness.calls import wait_until
from harness.commands import BINARY
from harness.files import write_file
from harness.scenario import IS_CONTROL


def start_isolated_mount(cluster):
    """Return the path of a new mount, which has its own pid namespace except in a control run."""
    os.mkdir(path := f"{cluster.scratch_directory}/data")
    cluster.mounts.append(path)
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    command = [*prefix, BINARY, "mount", "--config", f"{cluster.directory}/mount.toml", path]
    process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    write_file(f"{cluster.directory}/pids/container.pid", str(process.pid).encode())
    assert wait_until(lambda: os.path.ismount(path), 90, 0.05)
    return path
