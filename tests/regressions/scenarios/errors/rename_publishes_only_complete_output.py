# Bug: K40
"""A shell runs `program > file.tmp && mv file.tmp file`. Another writer uses up the quota while the
program runs.

With --control, the other writer leaves 1 MiB.
"""

import os
import subprocess

from harness.calls import wait_until
from harness.cluster import log
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_replacement(cluster):
    directory = f"{cluster.mounts[0]}/run"
    os.mkdir(directory)
    cluster.check_admin("quota", "set", "--path", directory, "--bytes", 4 * MIB)
    write_file(f"{directory}/manifest", b"old\n")
    command = (
        "sh -c 'touch started; read line; echo new' > manifest.tmp && sleep 0.2 && mv manifest.tmp"
        " manifest"
    )
    with subprocess.Popen(command, shell=True, cwd=directory, stdin=subprocess.PIPE) as process:
        assert wait_until(lambda: os.path.exists(f"{directory}/started"), 30)
        write_file(f"{directory}/checkpoint", bytes((3 if IS_CONTROL else 4) * MIB - 4))
        process.communicate(b"\n", timeout=60)
    content = read_file(f"{cluster.mounts[1]}/run/manifest")
    log(f"exit status {process.returncode}; content {content}")
    if content not in (b"old\n", b"new\n"):
        return f"write and rename succeeded, and the file now contains {content}"


run_scenario(check_replacement)
