# Bug: K1
"""On a mount in its own pid namespace, an RWF_APPEND is buffered at a fixed offset. Another mount
appends there before its commit, and one record is lost.
"""

import os

from harness.files import read_file, write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario


def check_cluster(cluster):
    descriptor = os.open(f"{start_isolated_mount(cluster)}/log", os.O_WRONLY | os.O_CREAT)
    os.pwritev(descriptor, [b"first"], 0, os.RWF_APPEND)
    write_file(path := f"{cluster.mounts[0]}/log", b"second", os.O_APPEND)
    os.close(descriptor)
    content = read_file(path)
    return f"the log holds {content}" * (content not in (b"firstsecond", b"secondfirst"))


run_scenario(check_cluster, nodes=5, mounts=1)
