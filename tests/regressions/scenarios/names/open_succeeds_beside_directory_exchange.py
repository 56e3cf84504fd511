# Bug: K73
"""One mount exchanges the directories "current" and "standby". A process on another mount opens the
file in each, which always exists, and gets ESTALE. The control reads on the mount that exchanges.
"""

import collections
import ctypes
import multiprocessing
import os
import random
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

AT_FDCWD, RENAME_EXCHANGE = -100, 2


def exchange_directories(mount):
    libc = ctypes.CDLL(None)
    while (
        libc.renameat2(
            AT_FDCWD,
            f"{mount}/current".encode(),
            AT_FDCWD,
            f"{mount}/standby".encode(),
            RENAME_EXCHANGE,
        )
        == 0
    ):
        time.sleep(random.random() * 0.005)


def check_cluster(cluster):
    names, outcomes = ["current", "standby"], collections.Counter()
    for name in names:
        os.mkdir(f"{cluster.mounts[0]}/{name}")
        write_file(f"{cluster.mounts[0]}/{name}/weights", b"weights")
    exchanger = multiprocessing.Process(target=exchange_directories, args=(cluster.mounts[0],))
    exchanger.start()
    deadline = time.monotonic() + (20 if IS_CONTROL else 90)
    while time.monotonic() < deadline and outcomes["ESTALE"] < 5:
        outcomes[
            get_outcome(
                read_file,
                f"{cluster.mounts[0 if IS_CONTROL else 1]}/{random.choice(names)}/weights",
            )
        ] += 1
        time.sleep(random.random() * 0.004)
    assert exchanger.is_alive(), "RENAME_EXCHANGE failed"
    log(dict(outcomes))
    if set(outcomes) != {"ok"}:
        return f"opens of files that always exist: {dict(outcomes)}"


run_scenario(check_cluster, drive_size="64MiB", nodes=5)
