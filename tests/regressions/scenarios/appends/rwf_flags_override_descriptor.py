# Bug: K1
"""pwritev2(RWF_APPEND) overwrites another mount's fsynced append, and RWF_NOAPPEND is ignored.
The control sets or clears O_APPEND instead."""

import os

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RWF_NOAPPEND = 0x20


def check_cluster(cluster):
    paths, problems = [f"{mount}/log" for mount in cluster.mounts], []
    write_file(paths[0], b"header\n")
    descriptor = os.open(paths[0], os.O_WRONLY | (os.O_APPEND if IS_CONTROL else 0))
    write_file(paths[1], b"record of mount 1\n", os.O_APPEND)
    outcome = get_outcome(
        os.pwritev, descriptor, [b"RECORD OF MOUNT 0\n"], 0, 0 if IS_CONTROL else os.RWF_APPEND
    )
    outcomes, actual = [outcome, get_outcome(os.close, descriptor)], read_file(paths[1])
    log("RWF_APPEND:", outcomes, actual)
    if actual != b"header\nrecord of mount 1\n" + b"RECORD OF MOUNT 0\n" * (
        outcomes == ["ok", "ok"]
    ):
        problems.append(f"RWF_APPEND destroyed an fsynced record: {actual}")
    write_file(paths[0], b"aaaaaaaa")
    descriptor = os.open(paths[0], os.O_WRONLY | (0 if IS_CONTROL else os.O_APPEND))
    outcome = get_outcome(os.pwritev, descriptor, [b"BB"], 2, 0 if IS_CONTROL else RWF_NOAPPEND)
    outcomes, actual = [outcome, get_outcome(os.close, descriptor)], read_file(paths[1])
    log("RWF_NOAPPEND:", outcomes, actual)
    if actual != (b"aaBBaaaa" if outcomes == ["ok", "ok"] else b"aaaaaaaa"):
        problems.append(f"RWF_NOAPPEND at offset 2 gave {actual}")
    return "; ".join(problems)


run_scenario(check_cluster, drive_size="64MiB", nodes=5)
