# Bug: K161
"""A rank stores to a mapped checkpoint, and hangs. Its successor on another mount truncates,
rewrites, fsyncs and renames that file. When the first rank is killed, its old stores replace each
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


def check_rewrite(cluster, delay_seconds):
    path, other_path = (f"{mount}/checkpoint-{delay_seconds}" for mount in cluster.mounts)
    written_event = multiprocessing.Event()
    rank = multiprocessing.Process(target=run_first_rank, args=(f"{path}.tmp", written_event))
    rank.start()
    written_event.wait()
    time.sleep(delay_seconds)
    write_file(f"{other_path}.tmp", CHECKPOINT)
    os.rename(f"{other_path}.tmp", other_path)
    rank.kill()
    rank.join()
    time.sleep(3)
    if (content := read_file(other_path)) != CHECKPOINT:
        return f"the renamed checkpoint has {content.count(b'A')} bytes of the killed rank"


def check_cluster(cluster):
    # The mount writes stores back every 2 s, so they follow the truncation only without a delay.
    return check_rewrite(cluster, 0) or check_rewrite(cluster, 6)


run_scenario(check_cluster, nodes=5)
