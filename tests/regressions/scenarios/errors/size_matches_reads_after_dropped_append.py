# Bug: K42
"""On a mount in its own pid namespace, `stat` includes a dropped append, but a later descriptor
reads the end of the file there. So `cp` adds zeros and exits with 0, and a mapping gets SIGBUS.

With --control, the mount shares its callers' pid namespace.
"""

import os
import subprocess
import sys

from harness.calls import get_outcome
from harness.dropped_writes import drop_writes
from harness.files import read_file, write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

CONTENT = b"a" * 100_000
MAPPING_READER = "import mmap; mmap.mmap(0, 0, prot=mmap.PROT_READ).read()"


def check_cluster(cluster):
    mount, problems = start_isolated_mount(cluster), []
    # On the same mount, its asynchronous release could commit the writes below.
    write_file(f"{cluster.mounts[0]}/log", CONTENT)
    writer = os.open(path := f"{mount}/log", os.O_WRONLY | os.O_APPEND)
    with drop_writes(cluster, mount, "container"):
        os.write(writer, b"b" * 500_000)
    assert get_outcome(os.fsync, writer) == "EIO"
    copy_path = f"{cluster.scratch_directory}/copy"
    if subprocess.call(["cp", path, copy_path]) == 0 and (count := read_file(copy_path).count(0)):
        problems.append(f"cp exited with 0, and its copy has {count} zeros that nobody wrote")
    with open(path, "rb") as file:
        if (status := subprocess.call([sys.executable, "-c", MAPPING_READER], stdin=file)) < 0:
            problems.append(f"a reader that mapped the file died of signal {-status}")
    return problems


run_scenario(check_cluster, nodes=5, mounts=1)
