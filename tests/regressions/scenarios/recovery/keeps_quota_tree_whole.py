# Bug: K75
"""Sets a quota after the last metadata copy, and recovers one shard from that copy.

--control sets the quota before the copy.
"""

import errno
import os
import time

from harness.calls import call_with_timeout
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import get_shard

SHARD = 2
LIMIT_BYTES = 4 << 20


def create_directories(tree):
    """Create subdirectories of `tree` until one is on SHARD, and return that one."""
    os.mkdir(tree)
    for index in range(2000):
        os.mkdir(path := f"{tree}/directory-{index}")
        if get_shard(path) == SHARD:
            return path
        time.sleep(0.01)
    raise RuntimeError(f"no directory was placed on shard {SHARD}")


def list_failures(tree, directory):
    failures = []
    write_file(f"{tree}/checkpoint.tmp", b"x")
    try:
        os.rename(f"{tree}/checkpoint.tmp", f"{directory}/checkpoint")
    except OSError as error:
        failures.append(f"rename inside the tree fails with {errno.errorcode[error.errno]}")
    try:
        write_file(f"{directory}/large", bytes(5 * LIMIT_BYTES))
        failures.append("a file of five times the limit was written")
    except OSError as error:
        if error.errno != errno.EDQUOT:
            raise
    return failures


def check_cluster(cluster):
    tree = f"{cluster.mounts[0]}/team"
    directory = call_with_timeout(create_directories, tree, timeout=100)
    commands = ["metadata copy", f"quota set --path {tree} --bytes {LIMIT_BYTES}"]
    for command in reversed(commands) if IS_CONTROL else commands:
        cluster.check_admin(command)
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][SHARD]["voters"])
    cluster.check_admin("metadata recover --accept-loss")
    cluster.start_mount()
    time.sleep(25)
    failures = call_with_timeout(list_failures, tree, directory, timeout=60)
    cluster.log_admin("quota list")
    if "inconsistent:" in cluster.log_admin("fsck")[1]:
        failures.append("fsck reports an inconsistency")
    return failures


run_scenario(check_cluster, mounts=1)
