# Bug: K1
"""On a mount in its own pid namespace, RWF_APPEND overwrites another mount's synced record."""

import os

from harness.files import read_file, write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario


def check_cluster(cluster):
    descriptor = os.open(f"{start_isolated_mount(cluster)}/log", os.O_WRONLY | os.O_CREAT)
    write_file(path := f"{cluster.mounts[0]}/log", b"first", os.O_APPEND)
    os.pwritev(descriptor, [b"second"], 0, os.RWF_APPEND | os.RWF_DSYNC)
    content = read_file(path)
    return f"the log holds {content}" * (content != b"firstsecond")


run_scenario(check_cluster, nodes=5, mounts=1)
