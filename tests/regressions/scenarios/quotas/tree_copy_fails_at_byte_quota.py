# Bug: K664
"""`tree copy` of small files fails with EDQUOT at a byte quota, and blocks no other writer.

Ten files of 200 KiB are copied within one mount into a tree with a limit of 1 MiB. Meanwhile
another mount writes beyond that limit. With --control, the files have 300 KiB, which is above the
size that the mount copies by itself.
"""

import os
import subprocess
import time

from harness.calls import Call, wait_until
from harness.commands import BINARY
from harness.files import KIB, MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, TIMEOUT = 10, 100


def check_cluster(cluster):
    mount, other_mount = cluster.mounts
    os.mkdir(source := f"{mount}/source")
    for index in range(FILE_COUNT):
        write_file(f"{source}/{index}", os.urandom((300 if IS_CONTROL else 200) * KIB))
    os.mkdir(team := f"{mount}/team")
    cluster.check_admin(f"quota set --path {team} --bytes 1MiB")
    start_time, violations = time.monotonic(), []
    process = subprocess.Popen(
        [BINARY, "tree", "copy", source, f"{team}/copy"], stderr=subprocess.DEVNULL
    )
    wait_until(lambda: process.poll() is not None, 10)
    other_write = Call(write_file, f"{other_mount}/team/checkpoint", bytes(2 * MIB))
    wait_until(lambda: process.poll() is not None, TIMEOUT)
    elapsed_seconds = round(time.monotonic() - start_time)
    outcome = other_write.wait_for_outcome(20)
    print(f"after {elapsed_seconds} s: exit status {process.poll()}, other write {outcome}")
    if process.poll() is None:
        violations.append(
            f"`tree copy` still runs after {elapsed_seconds} s; status is {cluster.format_status()}"
        )
    if outcome == "pending":
        violations.append("a write on another mount is pending too, expected EDQUOT")
    process.kill()
    print("after the end of the command, that write gives", other_write.wait_for_outcome(30))
    return violations


run_scenario(check_cluster, nodes=5)
