# Bug: K619
"""`..` follows another mount that moves two directories below each other's former names.

`A` becomes `B/old` and `B` becomes `A/old`, with new directories `A` and `B`. A create of `../file`
from the first must then be in the new `B`. `--control` moves each below its own former name.
"""

import os
import time

from harness.commands import check_command
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    local, remote = cluster.mounts
    descriptors = []
    for name in "AB":
        os.mkdir(f"{local}/{name}")
        descriptors.append(os.open(f"{local}/{name}", os.O_RDONLY))
    first, second = "AB" if IS_CONTROL else "BA"
    moves = f"mv A a && mv B b && mkdir A B && mv a {first}/old && mv b {second}/old"
    check_command(moves, cwd=remote)
    start_time = time.monotonic()
    os.close(os.open("../file", os.O_CREAT | os.O_WRONLY, dir_fd=descriptors[0]))
    duration = time.monotonic() - start_time
    if (path := check_command("find -type f", cwd=remote)) != f"./{first}/file":
        return f"`../file` of {first}/old was created as {path}, after {duration:.1f} s"


run_scenario(check_cluster, nodes=5, drive_model="none")
