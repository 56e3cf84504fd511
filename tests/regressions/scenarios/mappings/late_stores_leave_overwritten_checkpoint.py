# Bug: K161
"""A rank stores to a mapped checkpoint, and hangs. Its successor on another mount overwrites,
fsyncs and renames that file. When the first rank is killed, its old stores replace each
page of the published checkpoint that consists of zeros.

With --control, the first rank uses `pwrite`.
"""

import mmap
import multiprocessing
import os
import signal
import time

from harness.files import KIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

CHECKPOINT = b"B" * 64 * KIB + bytes(64 * KIB)


def run_first_rank(path, written_event):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, len(CHECKPOINT))
    mapping = mmap.mmap(descriptor, 0)
    if IS_CONTROL:
        os.pwrite(descriptor, b"A" * len(CHECKPOINT), 0)
    else:
        mapping[:] = b"A" * len(CHECKPOINT)
    written_event.set()
    signal.pause()


def check_cluster(cluster):
    path, other_path = (f"{mount}/checkpoint" for mount in cluster.mounts)
    written_event = multiprocessing.Event()
    rank = multiprocessing.Process(target=run_first_rank, args=(f"{path}.tmp", written_event))
    rank.start()
    written_event.wait()
    time.sleep(6)
    write_file(f"{other_path}.tmp", CHECKPOINT, flags=0)
    os.rename(f"{other_path}.tmp", other_path)
    rank.kill()
    rank.join()
    time.sleep(3)
    if (content := read_file(other_path)) != CHECKPOINT:
        return f"the renamed checkpoint has {content.count(b'A')} bytes of the killed rank"


run_scenario(check_cluster, nodes=5)
