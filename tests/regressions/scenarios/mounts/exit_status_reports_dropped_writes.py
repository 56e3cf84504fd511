# Bug: K50
"""After SIGTERM, a busy mount accepts writes beyond its last commit, drops them and
exits with 0.
"""

import concurrent.futures
import os
import subprocess
import time

from harness.commands import BINARY
from harness.scenario import IS_CONTROL, run_scenario

RECORD = b"x" * 100
ROUND_COUNT = 5


def write_until_error(descriptor, max_count):
    """Return the bytes that `write` has accepted."""
    for count in range(max_count):
        try:
            os.write(descriptor, RECORD)
        except OSError:
            return count * len(RECORD)
    return max_count * len(RECORD)


def test_termination(cluster):
    failures = []
    for index in range(ROUND_COUNT):
        mount = f"{cluster.scratch_directory}/mount{index}"
        os.mkdir(mount)
        process = subprocess.Popen(
            [BINARY, "mount", "--config", f"{cluster.directory}/mount.toml", mount],
            stderr=subprocess.DEVNULL,
        )
        while not os.path.ismount(mount):
            if process.poll() is not None:
                raise RuntimeError(f"the mount exited with {process.returncode}")
            time.sleep(0.05)
        descriptor = os.open(f"{mount}/log{index}", os.O_WRONLY | os.O_CREAT)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(write_until_error, descriptor, 100 if IS_CONTROL else 10**7)
            concurrent.futures.wait([future], None if IS_CONTROL else 0.5)
            process.terminate()
            exit_code = process.wait()
        lost_bytes = future.result() - os.stat(f"{cluster.mounts[0]}/log{index}").st_size
        print(f"exit_code={exit_code} accepted_bytes={future.result()} lost_bytes={lost_bytes}")
        if exit_code == 0 and lost_bytes > 0:
            failures.append(lost_bytes)
    if failures:
        return (
            f"in {len(failures)} of {ROUND_COUNT} rounds the mount exited with 0 and dropped"
            f" accepted bytes: {failures}"
        )


run_scenario(test_termination, nodes=6)
