# Bug: K51
"""After another mount's chmod of a directory, an idle mount decides the first access by the old
mode.
"""

import multiprocessing
import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.users import start_as_user, wait_for_success

USER_UID = 1000
IDLE_SECONDS = 2
CASES = [(0o700, "EACCES"), (0o755, "ok")] * 3


def test_directory_mode(cluster):
    directory, other_directory = (f"{mount}/project" for mount in cluster.mounts)
    os.mkdir(directory)
    os.chmod(directory, 0o755)
    write_file(f"{directory}/data", b"")
    os.chmod(f"{directory}/data", 0o644)
    parent_end, child_end = multiprocessing.Pipe()

    def read_on_request():
        os.chdir(directory)
        read_file("data")
        while child_end.recv():
            child_end.send([get_outcome(read_file, "data") for _ in range(2)])

    pid, failures = start_as_user(USER_UID, read_on_request), []
    for mode, expected in CASES:
        time.sleep(IDLE_SECONDS)
        os.chmod(directory if IS_CONTROL else other_directory, mode)
        time.sleep(IDLE_SECONDS)
        parent_end.send(True)
        results = parent_end.recv()
        print(f"mode {mode:o}: expected {expected}, two reads returned {results}")
        failures += [f"{result} with mode {mode:o}" for result in results if result != expected]
    parent_end.send(False)
    wait_for_success(pid)
    if failures:
        return (
            f"{IDLE_SECONDS} s after chmod, reads by uid {USER_UID} returned: {', '.join(failures)}"
        )


run_scenario(test_directory_mode, nodes=6)
