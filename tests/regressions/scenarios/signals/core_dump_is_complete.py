# Bug: K43
"""The core dump of a process that a signal ends inside `write` is empty.

The control ends a process inside `nanosleep`. It needs a relative `kernel.core_pattern`.
"""

import os
import signal
import subprocess
import time

from harness.files import read_text
from harness.scenario import IS_CONTROL, run_scenario


def test_core_dump(cluster):
    pattern = read_text("/proc/sys/kernel/core_pattern")
    if pattern[0] in "|/@":
        print(f"not tested: core_pattern={pattern!r} puts no dump on the mount")
        return None
    command = ["sleep", "60"] if IS_CONTROL else ["yes"]
    process = subprocess.Popen(
        ["prlimit", "--core=unlimited", *command], cwd=cluster.mounts[0], stdout=subprocess.PIPE
    )
    time.sleep(2)
    process.send_signal(signal.SIGABRT)
    process.wait()
    sizes = {entry.name: entry.stat().st_size for entry in os.scandir(cluster.mounts[0])}
    if not any(sizes.values()):
        return f"the core dump is empty: sizes={sizes}"


run_scenario(test_core_dump, nodes=5, mounts=1)
