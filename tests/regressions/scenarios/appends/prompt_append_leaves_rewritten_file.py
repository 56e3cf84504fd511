# Bug: K39
"""An append that commits within 5 s lands in a file that another mount has rewritten since."""

import os

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import run_scenario


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    os.write(descriptor := os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"old")
    write_file(other_path, b"new")
    get_outcome(os.close, descriptor)
    return None if (content := read_file(other_path)) == b"new" else f"the file holds {content}"


run_scenario(check_cluster, nodes=5)
