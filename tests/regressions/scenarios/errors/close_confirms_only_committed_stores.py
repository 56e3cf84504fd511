# Bug: K38
"""`close` and an unlock succeed although a quota has refused the write-back of the file's mapped
pages.

With --control the limit is above the file size. With --full there is no quota, and the cluster is
full instead.
"""

import fcntl
import mmap
import os
import sys

from harness.commands import run_command
from harness.files import MIB, fill_drives, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

IS_FULL = "--full" in sys.argv
DATA = b"x" * (64 << 10)


def store_and_close(file):
    with mmap.mmap(file.fileno(), len(DATA)) as mapping:
        mapping[:] = DATA
    file.close()


def store_and_close_beside_reader(file):
    mapping = mmap.mmap(file.fileno(), len(DATA))
    mapping[:] = DATA
    run_command("head", "-c1", file.name)
    file.close()
    return mapping


def store_and_unlock(file):
    fcntl.flock(file, fcntl.LOCK_EX)
    mapping = mmap.mmap(file.fileno(), len(DATA))
    mapping[:] = DATA
    fcntl.flock(file, fcntl.LOCK_UN)
    return mapping


def check_stores(cluster):
    os.mkdir(f"{cluster.mounts[0]}/team")
    if IS_FULL:
        fill_drives(cluster.mounts[0])
    else:
        cluster.check_admin(
            "quota",
            "set",
            "--path",
            f"{cluster.mounts[0]}/team",
            "--bytes",
            "1GiB" if IS_CONTROL else "1MiB",
        )
        write_file(f"{cluster.mounts[0]}/team/filler", b"x" * MIB)
    violations = []
    for store_data in (store_and_close, store_and_close_beside_reader, store_and_unlock):
        name = store_data.__name__
        try:
            file = open(f"{cluster.mounts[0]}/team/{name}", "w+b")
            file.truncate(len(DATA))
            _mapping = store_data(file)
        except OSError as error:
            print(f"{name} reports {error}")
            continue
        if (actual := read_file(f"{cluster.mounts[1]}/team/{name}")) != DATA:
            violations.append(
                f"{name} succeeds, but {actual.count(0)} of {len(DATA)} bytes are zeros"
            )
    return violations


run_scenario(check_stores, **({"nodes": 5, "drive_size": "64MiB"} if IS_FULL else {}))
