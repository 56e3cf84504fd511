"""After one reported EDQUOT, a read-only descriptor makes every later writer on its mount fail,
with the quota unused.
"""

import os
import time

from harness.calls import get_outcome
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def test_sticky_error(cluster):
    tree, other_tree = (f"{mount}/tree" for mount in cluster.mounts)
    os.mkdir(tree)
    cluster.check_admin("quota", "set", "--path", tree, "--bytes", "1MiB")
    write_file(f"{tree}/log", b"first run")
    reader = os.open(f"{tree}/log", os.O_RDONLY)
    writer = os.open(f"{tree}/log", os.O_WRONLY | os.O_APPEND)
    write_file(f"{other_tree}/large", bytes(MIB - 1000))
    time.sleep(1)
    results = [get_outcome(os.write, writer, bytes(5000)), get_outcome(os.close, writer)]
    if "EDQUOT" not in results:
        raise RuntimeError(f"write and close beyond the quota returned {results}")
    os.unlink(f"{other_tree}/large")
    if IS_CONTROL:
        os.close(reader)
    time.sleep(5)
    results = {
        "SEEK_DATA": get_outcome(os.lseek, os.open(f"{tree}/log", os.O_RDONLY), 0, os.SEEK_DATA),
        "utime": get_outcome(os.utime, f"{tree}/log"),
        "rewrite": get_outcome(write_file, f"{tree}/log", b"second run"),
    }
    print(results, "content:", read_file(f"{other_tree}/log"))
    if results["rewrite"] != "ok":
        return f"with the quota unused and the failed writer closed: {results}"


run_scenario(test_sticky_error, nodes=6)
