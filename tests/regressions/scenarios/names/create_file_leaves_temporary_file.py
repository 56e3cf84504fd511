# Bug: K648
"""`create_file` promises that no other file remains after a failure or the end of the process.

It replaces an existing file, and (a) a SIGTERM handler raises SystemExit at a random time, or
(b) the old file has a hard link in a sealed tree. The control creates new names instead.
"""

import itertools
import os
import random
import signal
import sys
import time
from pathlib import Path

import harness
from harness.calls import get_outcome
from harness.commands import check_success
from harness.scenario import IS_CONTROL, run_scenario

sys.path.insert(0, str(Path(harness.__file__).parents[3] / "python"))
import shinglefs

TERMINATION_COUNT = 30


def save_file(path):
    with shinglefs.create_file(path) as stream:
        stream.write(b"x" * 4096)


def list_temporary_files(directory):
    return [name for name in os.listdir(directory) if not name.endswith(".pt")]


def terminate_writer(directory):
    reader, writer = os.pipe()
    if (pid := os.fork()) == 0:
        try:
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
            for index in itertools.count():
                save_file(f"{directory}/{f'{os.getpid()}-{index}' if IS_CONTROL else 'last'}.pt")
                os.write(writer, b"x")
        finally:
            os._exit(0)
    os.close(writer)
    os.read(reader, 1)
    time.sleep(random.uniform(0.02, 0.1))
    os.kill(pid, signal.SIGTERM)
    os.waitpid(pid, 0)
    os.close(reader)


def check_cluster(cluster):
    mount, violations = cluster.mounts[0], []
    for name in "preempted", "run", "release":
        os.mkdir(f"{mount}/{name}")
    for _ in range(TERMINATION_COUNT):
        terminate_writer(f"{mount}/preempted")
    if names := list_temporary_files(f"{cluster.mounts[1]}/preempted"):
        violations.append(f"{TERMINATION_COUNT} SIGTERMs left {len(names)} files: {names[0]}")

    save_file(f"{mount}/run/last.pt")
    os.link(f"{mount}/run/last.pt", f"{mount}/release/model.pt")
    check_success(cluster.run_binary("tree", "seal", f"{mount}/release"))
    outcome = get_outcome(save_file, f"{mount}/run/{'next' if IS_CONTROL else 'last'}.pt")
    if names := list_temporary_files(f"{cluster.mounts[1]}/run"):
        violations.append(f"create_file failed with {outcome} and left {names}")
    return violations


run_scenario(check_cluster, nodes=5, drive_model="none")
