# Bug: K689
"""An appender that was terminated inside a `write` must not block upgrades, or count as a lost
write.

Its descriptor stays open in the parent, as after `exec >>log` in a job script. Everything is synced
before the upgrade. In the control, the appender exits by itself.
"""

import os
import subprocess
import sys
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT = 4
APPENDER = """
import os
record = b"x" * (8 << 20)
os.write(2, b".")
for _ in range(8):
    os.write(1, record)
"""


def run_appender(path: str) -> int:
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    arguments = [sys.executable, "-c", APPENDER]
    process = subprocess.Popen(arguments, stdout=descriptor, stderr=subprocess.PIPE)
    process.stderr.read(1)
    if not IS_CONTROL:
        time.sleep(0.03)
        process.terminate()
    process.wait()
    os.fsync(descriptor)
    return descriptor


def measure_longest_change(mount: str, upgrade) -> float:
    max_seconds = 0.0
    while not upgrade.done():
        start_time = time.monotonic()
        os.chmod(mount, 0o755)
        max_seconds = max(max_seconds, time.monotonic() - start_time)
        time.sleep(0.01)
    return max_seconds


def check_cluster(cluster) -> list[str]:
    mount, violations = cluster.mounts[0], []
    descriptors = [run_appender(f"{mount}/log-{index}") for index in range(FILE_COUNT)]
    upgrade = start_thread(cluster.run_binary, "upgrade", "mount", mount)
    log(f"the longest chmod during the upgrade took {measure_longest_change(mount, upgrade):.1f} s")
    exit_status, output = upgrade.result()
    if exit_status:
        violations.append(f"the upgrade of an idle mount exited with {exit_status}: {output}")
    cluster.kill_worker()
    outcomes = [get_outcome(os.fsync, descriptor) for descriptor in descriptors]
    if set(outcomes) != {"ok"}:
        violations.append(f"after a kill of the worker, fsync of synced files returned {outcomes}")
    return violations


run_scenario(check_cluster, nodes=6, mounts=1)
