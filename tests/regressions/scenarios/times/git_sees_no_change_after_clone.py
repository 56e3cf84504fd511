# Bug: K74
"""A repository is cloned into a mount, and `git diff-index HEAD` lists the modified files of the
new work tree.

With --control, git ignores change times (core.trustctime=false).
"""

import os
import select
import subprocess
import time

from harness.cluster import log
from harness.commands import check_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT = 3000
MAX_STALL_SECONDS = 60


def clone_repository(source, directory):
    """Fail if git reports no progress for MAX_STALL_SECONDS."""
    options = ["--progress", "-c", f"core.trustctime={not IS_CONTROL}"]
    command = ["git", "clone", *options, f"file://{source}", directory]
    process, output = subprocess.Popen(command, stderr=subprocess.PIPE), b""
    while select.select([process.stderr], [], [], MAX_STALL_SECONDS)[0]:
        if not (data := os.read(process.stderr.fileno(), 65536)):
            assert process.wait(MAX_STALL_SECONDS) == 0, output[-1000:]
            return
        output += data
    raise TimeoutError(f"git clone made no progress for {MAX_STALL_SECONDS} s: {output[-100:]}")


def count_modified_files(source, directory):
    clone_repository(source, directory)
    return len(check_command("git", "-C", directory, "diff-index", "--name-only", "HEAD").split())


def check_clone(cluster):
    with open(f"{cluster.mounts[0]}/probe", "wb", buffering=0) as file:
        file.write(b"x")
        change_time_ns = os.fstat(file.fileno()).st_ctime_ns
        time.sleep(0.1)
    log(f"close moved st_ctime by {os.stat(file.name).st_ctime_ns - change_time_ns} ns")
    source = f"{cluster.scratch_directory}/source"
    check_command("git", "init", "-q", source)
    for index in range(FILE_COUNT):
        write_file(f"{source}/{index}", b"content\n")
    check_command(
        "git add . && git -c user.name=test -c user.email=test commit -qm initial", cwd=source
    )
    assert count_modified_files(source, f"{cluster.scratch_directory}/clone") == 0, (
        "the workload fails on tmpfs"
    )
    modified_count = count_modified_files(source, f"{cluster.mounts[0]}/clone")
    if modified_count != 0:
        return f"git reports {modified_count} of {FILE_COUNT} files of a new clone as modified"


run_scenario(check_clone, timeout=730, mounts=1)
