# Bug: K664
"""`tree copy` of small files into a full quota tree fails with EDQUOT and exits with 1.

The source and the destination are in one mount, so the mount copies the files itself. `--control`
reads the same source through the other mount.
"""

import os
import subprocess

from harness.calls import Call, wait_until
from harness.cluster import log
from harness.commands import BINARY
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, FILE_BYTES, TIMEOUT = 20, 30_000, 70


def check_copy(cluster):
    mount, other_mount = cluster.mounts
    os.mkdir(f"{mount}/source")
    os.mkdir(f"{mount}/team")
    for index in range(FILE_COUNT):
        write_file(f"{mount}/source/{index}", b"x" * FILE_BYTES)
    cluster.check_admin(f"quota set --path {mount}/team --bytes 100KB")
    source = f"{other_mount if IS_CONTROL else mount}/source"
    process = subprocess.Popen([BINARY, "tree", "copy", source, f"{mount}/team/copy"])
    if wait_until(lambda: process.poll() is not None, TIMEOUT):
        return process.returncode != 1 and f"`tree copy` exited with {process.returncode}"
    violations = [f"`tree copy` has not ended after {TIMEOUT} s"]
    log(cluster.get_quotas()["/team"])
    call = Call(write_file, f"{other_mount}/team/other", b"x" * MIB)
    if (outcome := call.wait_for_outcome(20)) != "EDQUOT":
        violations.append(f"another mount's write above the quota is {outcome} after 20 s")
    process.kill()
    log(f"10 s after SIGKILL of the command, that write is {call.wait_for_outcome(10)}")
    return violations


run_scenario(check_copy, shards=1, drive_size="64MiB", drive_model="none")
