"""A rank stores to a mapped checkpoint and hangs, while another mount replaces the file's bytes."""

import mmap
import multiprocessing
import os
import signal
import time

from harness.files import KIB, read_file, write_file
from harness.scenario import IS_CONTROL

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


def check_rewrite(cluster, name, delay_seconds, **write_options):
    path, other_path = (f"{mount}/{name}" for mount in cluster.mounts)
    written_event = multiprocessing.Event()
    rank = multiprocessing.Process(target=run_first_rank, args=(f"{path}.tmp", written_event))
    rank.start()
    written_event.wait()
    time.sleep(delay_seconds)
    write_file(f"{other_path}.tmp", CHECKPOINT, **write_options)
    os.rename(f"{other_path}.tmp", other_path)
    rank.kill()
    rank.join()
    time.sleep(3)
    if (content := read_file(other_path)) != CHECKPOINT:
        return f"the renamed checkpoint has {content.count(b'A')} bytes of the killed rank"
