# Expected violation: a killed save has left \['\.\w+\.tmp'\]
# Bug: K648
"""A process that is killed while `create_file` replaces a file must leave no other file.

An audit hook sends the signal between the link and the rename.
"""

import os
import signal
import sys
from pathlib import Path

import harness
from harness.files import read_file, write_file
from harness.scenario import run_scenario

sys.path.insert(0, str(Path(harness.__file__).parents[3] / "python"))
import shinglefs


def check_cluster(cluster):
    write_file(path := f"{cluster.mounts[0]}/model", b"old")
    if (pid := os.fork()) == 0:
        sys.addaudithook(
            lambda name, _: name == "os.rename" and signal.raise_signal(signal.SIGKILL)
        )
        with shinglefs.create_file(path) as stream:
            stream.write(b"new")
        os._exit(0)
    os.waitpid(pid, 0)
    assert read_file(path) in (b"old", b"new")
    if names := [name for name in os.listdir(cluster.mounts[0]) if name != "model"]:
        return f"a killed save has left {names}"


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")
