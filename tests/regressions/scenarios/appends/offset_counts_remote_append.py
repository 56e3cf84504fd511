# Expected violation: ^the offset is 6, expected 11$
# Bug: K98
"""The offset after an append does not count another mount's earlier append."""

import os

from harness.files import write_file
from harness.scenario import run_scenario


def check_cluster(cluster):
    with open(f"{cluster.mounts[0]}/log", "ab", buffering=0) as file:
        write_file(f"{cluster.mounts[1]}/log", b"first", os.O_APPEND)
        file.write(b"second")
        return None if file.tell() == 11 else f"the offset is {file.tell()}, expected 11"


run_scenario(check_cluster, nodes=5)
