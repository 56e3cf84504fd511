# Bug: K821
"""A WAL database that only one host uses opens after that host's mount was killed and restarted.

The old connection has only read. The new one has a busy timeout of 120 s, which must cover the 30 s
for which the old mount's locks remain. The control kills the first process before the mount.
"""

import os
import signal
import sqlite3
import time

from harness.libc import LIBC, MNT_DETACH
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster) -> str | None:
    path = f"{cluster.mounts[0]}/data.db"
    reader, writer = os.pipe()
    if (pid := os.fork()) == 0:
        connection = sqlite3.connect(path, isolation_level=None)
        connection.executescript(
            "PRAGMA journal_mode=WAL; CREATE TABLE items(value); INSERT INTO items VALUES (1)"
        )
        connection.close()
        connection = sqlite3.connect(path)
        connection.execute("SELECT * FROM items").fetchall()
        time.sleep(5)
        os.write(writer, b".")
        signal.pause()
    os.read(reader, 1)
    if not IS_CONTROL:
        cluster.kill_process("mount-0")
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)
    cluster.kill_process("mount-0")
    LIBC.umount2(cluster.mounts[0].encode(), MNT_DETACH)
    cluster.start_mount(0)
    start_time = time.monotonic()
    try:
        connection = sqlite3.connect(path, timeout=120, isolation_level=None)
        connection.execute("INSERT INTO items VALUES (2)")
        actual = connection.execute("SELECT * FROM items").fetchall()
    except sqlite3.Error as error:
        actual = error
    print(f"the connection took {(duration := time.monotonic() - start_time):.1f} s")
    return None if actual == [(1,), (2,)] else f"{actual!r} after {duration:.1f} s"


run_scenario(check_cluster, nodes=5, drive_model="none")
