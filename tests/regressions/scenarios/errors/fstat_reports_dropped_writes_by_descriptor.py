# Bug: K144
"""After dropped writes, fstat gives the result for the process's newest descriptor of the file.

A later reader hides the error from the writer, and an earlier reader gets the writer's error.
In the control, the readers open another file.
"""

import os

from harness.calls import get_outcome
from harness.dropped_writes import drop_writes
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    os.mkdir(directory := f"{cluster.mounts[0]}/tree")
    for name in ("first", "second", "other"):
        # On the same mount, its asynchronous release could commit the writes below.
        write_file(f"{cluster.mounts[1]}/tree/{name}", b"")

    def open_reader(name):
        return os.open(f"{directory}/{'other' if IS_CONTROL else name}", os.O_RDONLY)

    earlier_reader = open_reader("first")
    writers = [os.open(f"{directory}/{name}", os.O_WRONLY) for name in ("first", "second")]
    open_reader("second")
    with drop_writes(cluster, cluster.mounts[0], "mount-0"):
        for writer in writers:
            os.write(writer, b"data")
    assert [get_outcome(os.fsync, writer) for writer in writers] == ["EIO"] * 2
    problems, later_writer = [], os.open(f"{directory}/second", os.O_WRONLY)
    assert os.fstat(later_writer).st_size == 0
    if (outcome := get_outcome(os.fstat, writers[1])) != "EIO":
        problems.append(f"the writer's fstat returned {outcome}, expected EIO")
    if (outcome := get_outcome(os.fstat, earlier_reader)) != "ok":
        problems.append(f"fstat of a read-only descriptor returned {outcome}")
    return problems


run_scenario(check_cluster, nodes=5)
