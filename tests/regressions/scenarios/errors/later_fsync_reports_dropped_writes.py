# Bug: K104
"""`program >> log && sync log` succeeds although the mount has dropped the program's writes."""

import os
import subprocess
import time

from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def test_fsync_after_exit(cluster):
    tree, other_tree = (f"{mount}/tree" for mount in cluster.mounts)
    os.mkdir(tree)
    cluster.check_admin("quota", "set", "--path", tree, "--bytes", "1MiB")
    command = '(echo opened >&2; read line; echo "$line") >> log && sync log'
    shell = subprocess.Popen(
        ["sh", "-c", command], cwd=tree, stdin=subprocess.PIPE, stderr=subprocess.PIPE
    )
    shell.stderr.readline()
    if not IS_CONTROL:
        write_file(f"{other_tree}/other_job", bytes(MIB))
    time.sleep(1)
    shell.communicate(b"record\n")
    content = read_file(f"{other_tree}/log")
    if shell.returncode == 0 and content != b"record\n":
        return f"write and fsync succeeded, and the file holds {content}"


run_scenario(test_fsync_after_exit, nodes=6)
