# Bug: K141
"""A reader that takes a shared lock and closes the file drops another process's writes, which
exceed a new quota. That process, which has mapped them, then dies of SIGBUS.

With --control, the reader takes no lock.
"""

import mmap
import multiprocessing
import os
import subprocess
import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    os.mkdir(directory := f"{cluster.mounts[0]}/team")
    descriptor = os.open(path := f"{directory}/array", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"x" * 9000)
    cluster.check_admin("quota set --path", directory, "--bytes", 1)
    mapping = mmap.mmap(descriptor, 0)
    time.sleep(3)
    subprocess.check_call(["wc", path] if IS_CONTROL else ["flock", "-s", path, "wc", path])
    time.sleep(1)
    os.stat(path)
    process = multiprocessing.get_context("fork").Process(target=mapping.read)
    process.start()
    process.join()
    if process.exitcode:
        return f"a read of the mapping ended with signal {-process.exitcode}"


run_scenario(check_cluster, nodes=5, mounts=1)
