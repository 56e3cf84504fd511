# Bug: K135
"""Evicts a paused mount whose program writes to shard 1 under a lock on shard 0. The next holder
writes, and the mount resumes.

--control resumes it 3 s later.
"""

import concurrent.futures
import fcntl
import os
import signal
import subprocess
import sys
import time

from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario

WRITER = """import fcntl, os, sys
lock, data = (os.open(path, os.O_RDWR) for path in sys.argv[1:])
fcntl.flock(lock, fcntl.LOCK_EX)
print(flush=True)
while True:
    os.pwrite(data, b"A", 0)
    os.fsync(data)
"""


def check_cluster(cluster):
    sizes = cluster.dataset.write_files({f"directory-{index}/file": 1 for index in range(1500)})
    names = {os.stat(f"{cluster.mounts[0]}/{name}").st_ino >> 52: name for name in sizes}
    other_mount, results = f"{cluster.directory}/mnt/1", []
    for index in range(16):
        if index % 4 == 0:  # A new leader shifts its shard's expiry timer.
            for state in ("on", "off"):
                cluster.check_admin(f"maintenance {state} --node {index // 4 + 1}")
        lock_name, data_name = names[index % 2], names[1 - index % 2]
        writer = subprocess.Popen(
            [
                sys.executable,
                "-c",
                WRITER,
                f"{cluster.mounts[0]}/{lock_name}",
                f"{cluster.mounts[0]}/{data_name}",
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        writer.stdout.readline()
        mount_id = cluster.run_admin("list-holders")[1].split()[-2]
        os.kill(pid := cluster.get_pid("mount-0"), signal.SIGSTOP)
        eviction = concurrent.futures.ThreadPoolExecutor().submit(
            cluster.check_admin, f"evict {mount_id}"
        )
        with open(f"{other_mount}/{lock_name}") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            with open(f"{other_mount}/{data_name}", "r+b", 0) as file:
                file.write(b"B")
                os.fsync(file.fileno())
            time.sleep(3 if IS_CONTROL else 0)
            os.kill(pid, signal.SIGCONT)
            writer.wait(30)
            eviction.result()
            results.append(read_file(f"{other_mount}/{data_name}"))
        subprocess.run(["umount", "--lazy", cluster.mounts[0]], check=True)
        cluster.start_mount()
    if b"A" in results:
        return (
            "the evicted mount overwrote the next lock holder's fsynced byte in"
            f" {results.count(b'A')} of {len(results)} rounds"
        )


run_scenario(check_cluster, nodes=5, shards=2)
