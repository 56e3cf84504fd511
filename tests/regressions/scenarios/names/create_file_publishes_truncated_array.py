# Bug: K911
"""`create_file` leaves its path unchanged after a failed write.

`numpy.save` writes through `fileno()`, and ignores an error of its last block. Arrays of several
sizes replace a file under a quota. The control has no quota.
"""

import sys
from pathlib import Path

import numpy

import harness
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

sys.path.insert(0, str(Path(harness.__file__).parents[3] / "python"))
import shinglefs


def save_array(path, array):
    try:
        with shinglefs.create_file(path) as stream:
            numpy.save(stream, array)
            # A writer can return to its header.
            stream.seek(0)
    except OSError:
        return "an error"
    return "ok"


def check_cluster(cluster):
    violations, outcomes = [], set()
    for size in 100_000, MIB - 200, MIB - 100, MIB - 1, MIB + 200:
        (directory := Path(cluster.mounts[0], str(size))).mkdir()
        write_file(path := directory / "array.npy", b"")
        if not IS_CONTROL:
            cluster.check_admin("quota set --bytes 1MiB --path", str(directory))
        outcomes.add(outcome := save_array(path, numpy.ones(size, numpy.uint8)))
        length = len(read_file(path))
        if length != (size + 128 if outcome == "ok" else 0):
            violations.append(f"a save of {size} bytes gave {outcome}, and a file of {length}")
    assert "ok" in outcomes and (IS_CONTROL or len(outcomes) > 1), outcomes
    return violations


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")
