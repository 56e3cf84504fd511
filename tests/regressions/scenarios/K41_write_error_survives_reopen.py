"""A log file's fsync fails at a quota. The writer closes it, the quota is removed, and the file is
opened again.

A read-only descriptor stays open throughout, as that of `tail -f` does. With --control, there is
none.
"""

import contextlib
import os
import time

from harness.cluster import log
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_reopening(cluster):
    directory = f"{cluster.mounts[0]}/run"
    path, first_line, failures = f"{directory}/log", b"step 1\n", []
    os.mkdir(directory)
    cluster.check_admin("quota", "set", "--path", directory, "--bytes", 4 * MIB)
    write_file(path, first_line)
    with open(os.devnull if IS_CONTROL else path, "rb"):
        with contextlib.suppress(OSError), open(path, "ab", buffering=0) as writer:
            write_file(f"{cluster.mounts[1]}/run/checkpoint", bytes(4 * MIB - len(first_line)))
            writer.write(b"step 2\n")
            os.fsync(writer.fileno())
        assert read_file(path) == first_line, "the quota did not refuse the append"
        os.unlink(f"{directory}/checkpoint")
        cluster.check_admin("quota", "remove", "--path", directory)
        time.sleep(5)
        for name, flags in (("O_APPEND", os.O_APPEND), ("O_TRUNC", os.O_TRUNC)):
            try:
                write_file(path, b"step 3\n", flags)
            except OSError as error:
                failures.append(f"{name}: {error.strerror}")
            log(f"content after the write with {name}: {read_file(path)}")
    if failures:
        return f"new descriptors cannot write although no quota exists: {failures}"


run_scenario(check_reopening)
