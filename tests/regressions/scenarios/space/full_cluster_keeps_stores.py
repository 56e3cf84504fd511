# Bug: K38
"""While the cluster is full, a process stores to a mapped lock file and downgrades its lock, as
LMDB does when it opens a database.

A real database is also reopened then. With --control, the cluster is not filled.
"""

import contextlib
import fcntl
import mmap
import multiprocessing
import time

import lmdb

from harness.commands import run_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def is_store_lost(path):
    is_lost = False
    with (
        contextlib.suppress(OSError),
        open(path, "r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
    ):
        fcntl.lockf(file, fcntl.LOCK_EX)
        mapping[0] = 1
        fcntl.lockf(file, fcntl.LOCK_SH)
        is_lost = mapping[0] != 1
    return is_lost


def commit_key(environment, key):
    with environment.begin(write=True) as transaction:
        transaction.put(key.encode(), b"value")


def check_full_cluster(cluster):
    local_mount, remote_mount = cluster.mounts
    database_path, lost_keys = f"{local_mount}/database", []
    # A later fork would write the mapping back when the child closes its inherited descriptors.
    with multiprocessing.Pool(1) as shell_pool:
        write_file(f"{local_mount}/lock", bytes(4096))
        run_command(f"dd if=/dev/zero of={remote_mount}/corpus bs=1M count=480")
        environment = lmdb.open(database_path)
        for key in "abc":
            commit_key(environment, key)
        if not IS_CONTROL:
            for block_size in ("1M", "4k"):
                _, output = shell_pool.apply(
                    run_command,
                    [
                        f"dd if=/dev/zero of={remote_mount}/checkpoint-{block_size} bs={block_size}"
                        " count=2000"
                    ],
                )
                assert "No space left" in output, output
        is_lost = is_store_lost(f"{local_mount}/lock")
        environment.close()
        environment = None
        with contextlib.suppress(lmdb.Error):
            environment = lmdb.open(database_path)
        shell_pool.apply(run_command, [f"rm -f {remote_mount}/checkpoint-*"])
    time.sleep(3)
    with environment or lmdb.open(database_path) as environment:
        commit_key(environment, "d")
    with lmdb.open(database_path) as environment, environment.begin() as transaction:
        lost_keys = [key for key in "abcd" if transaction.get(key.encode()) is None]
    if not (not is_lost and not lost_keys):
        return (
            f"a successful lock call reverted the mapping: {is_lost}; committed LMDB keys that are"
            f" lost: {lost_keys}"
        )


run_scenario(check_full_cluster, drive_size="64MiB", drives_per_node=1)
