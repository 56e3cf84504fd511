# Bug: K91
"""A running mount replaces valid credentials by expired ones, and hangs after the next
reconnection.

With --control the new credentials have not expired.
"""

import os
import time

from harness.calls import wait_until
from harness.commands import BINARY, check_command
from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario

NODE_COUNT = 5
TIMEOUT_SECONDS = 30


def check_reload(cluster):
    directory = cluster.directory
    check_command(
        BINARY,
        "credentials",
        "issue",
        "--authority",
        f"{directory}/authority.pem",
        "--role",
        "client",
        "--validity",
        "1d" if IS_CONTROL else "1s",
        f"{directory}/new.pem",
    )
    time.sleep(3)
    os.rename(f"{directory}/new.pem", f"{directory}/mount.pem")
    time.sleep(5)
    print(
        *[
            line
            for line in read_file(f"{directory}/logs/mount-0.log").decode().splitlines()
            if "credentials" in line
        ],
        sep="\n",
    )
    cluster.kill_nodes(range(NODE_COUNT))
    cluster.start_nodes(range(NODE_COUNT))
    cluster.check_admin("wait-healthy", "--timeout", "60")
    pid = os.posix_spawnp(
        "mkdir",
        ["mkdir", f"{cluster.mounts[0]}/directory"],
        os.environ,
        file_actions=[(os.POSIX_SPAWN_OPEN, 2, os.devnull, os.O_WRONLY, 0)],
    )
    if wait_until(lambda: os.waitpid(pid, os.WNOHANG)[0], TIMEOUT_SECONDS):
        return []
    return [f"mkdir waits for over {TIMEOUT_SECONDS} s on a healthy cluster"]


run_scenario(check_reload, nodes=NODE_COUNT)
