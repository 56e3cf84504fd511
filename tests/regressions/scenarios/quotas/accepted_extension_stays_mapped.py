# Bug: K141
"""A process extends a file with `pwrite` and maps it, as SQLite does with its WAL index. A quota
then drops that write, and the next access to the mapping gets SIGBUS.

In the control, the quota has space.
"""

import mmap
import multiprocessing
import os
import time

from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES = 32768


def use_mapping(directory):
    descriptor = os.open(f"{directory}/index", os.O_RDWR | os.O_CREAT)
    write_file(f"{directory}/checkpoint", bytes(MIB // 2 if IS_CONTROL else MIB))
    try:
        for offset in range(4095, SIZE_BYTES, 4096):
            os.pwrite(descriptor, b"\0", offset)
    except OSError:
        return
    mapping = mmap.mmap(descriptor, SIZE_BYTES)
    mapping[0] = 1
    time.sleep(5)
    os.stat(f"{directory}/index")
    assert mapping[0] == 1


def check_cluster(cluster):
    os.mkdir(directory := f"{cluster.mounts[0]}/tree")
    cluster.check_admin("quota", "set", "--path", directory, "--bytes", MIB)
    process = multiprocessing.Process(target=use_mapping, args=(directory,))
    process.start()
    process.join()
    if process.exitcode:
        return f"no call had failed, and the process ended with exitcode={process.exitcode}"


run_scenario(check_cluster, nodes=5, mounts=1)
