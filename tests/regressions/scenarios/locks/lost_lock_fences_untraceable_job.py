# Bug: K401
"""A job that has inherited a lock from an exited shell replaces the next holder's fsynced bytes,
if its mount lacks `CAP_SYS_PTRACE`. The writes of another user must still succeed.
"""

import fcntl
import os
import subprocess
import time

from harness.capabilities import drop_ptrace_capability
from harness.files import read_file, write_file
from harness.scenario import run_scenario
from harness.users import get_outcome_as_user

HOLDER_UID, OTHER_UID = 1000, 1001
SCRIPT = """
exec 9>lock 8<&0; flock 9
(read line <&8; printf old | dd of=data conv=notrunc,fsync status=none; echo $?) &
"""


def check_cluster(cluster):
    first_mount, second_mount = cluster.mounts
    os.chmod(first_mount, 0o777)
    write_file(f"{first_mount}/data", b"...")
    os.chown(f"{first_mount}/data", HOLDER_UID, HOLDER_UID)
    shell = subprocess.Popen(
        ["sh", "-c", SCRIPT],
        cwd=first_mount,
        user=HOLDER_UID,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    assert shell.wait() == 0
    cluster.network.isolate_mount("mount-0")
    fcntl.flock(os.open(f"{second_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    write_file(f"{second_mount}/data", b"new", flags=0)
    time.sleep(10)  # The sessions on all shards have expired.
    cluster.network.remove_partitions()
    shell.stdin.write(b"continue\n")
    exit_status, violations = int(shell.stdout.readline()), []
    if (actual := read_file(f"{second_mount}/data")) != b"new" or exit_status == 0:
        violations.append(f"the job's dd exited with {exit_status}, and the file has {actual}")
    outcome = get_outcome_as_user(OTHER_UID, write_file, f"{first_mount}/unrelated", b"new")
    if outcome != "ok":
        violations.append(f"the write of another user returned {outcome}")
    return violations


drop_ptrace_capability()
run_scenario(check_cluster, nodes=5, has_network_faults=True, timeout=180)
