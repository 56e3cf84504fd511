"""Kills a recovery while it copies a file."""

import os
import subprocess

from harness.calls import get_outcome, wait_until

COMMAND = "metadata recover --accept-loss"


def interrupt_recovery(cluster, directory):
    config_path = f"{cluster.directory}/admin.toml"
    process = subprocess.Popen([cluster.binary, *COMMAND.split(), "--config", config_path])

    def has_temporary_file():
        return get_outcome(os.listdir, directory) == "ok" and len(os.listdir(directory)) > 1

    assert wait_until(lambda: has_temporary_file() or process.poll() is not None, 60, 0.01)
    process.kill()
    process.wait()
