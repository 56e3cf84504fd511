# Bug: K698
"""`tree clone` must not fail because the mount is upgraded while it runs.

Each clone replaces the files of an earlier one, while upgrades follow each other. The control has
no upgrade.
"""

import os

from harness.calls import start_thread
from harness.commands import BINARY, check_command, run_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, ROUND_COUNT = 300, 12
# Upgrades without a pause leave the clone little time, so an unlimited series can take minutes.
MAX_UPGRADES_PER_ROUND = 8


def check_cluster(cluster) -> str | None:
    mount = cluster.mounts[0]
    for version in range(2):
        os.mkdir(source := f"{cluster.scratch_directory}/{version}")
        for index in range(FILE_COUNT):
            write_file(f"{source}/{index}", b"x" * (1 + version))
        check_command(BINARY, "tree", "copy", source, f"{mount}/source-{version}")
    check_command(BINARY, "tree", "clone", f"{mount}/source-1", f"{mount}/clone")
    upgrade_count = 0
    for index in range(ROUND_COUNT):
        source = f"{mount}/source-{index % 2}"
        clone = start_thread(run_command, BINARY, "tree", "clone", source, f"{mount}/clone")
        max_count = upgrade_count + MAX_UPGRADES_PER_ROUND
        while not IS_CONTROL and not clone.done() and upgrade_count < max_count:
            cluster.upgrade_mount()
            upgrade_count += 1
        exit_status, output = clone.result()
        if exit_status:
            lines = output.splitlines()
            return (
                f"after {upgrade_count} upgrades, `tree clone` exited with {exit_status}: "
                f"{lines[0][-50:]}; {lines[-1]}"
            )
    return None


run_scenario(check_cluster, nodes=5, mounts=1, scale=4, drive_size="256MiB", zone_size="2MiB")
