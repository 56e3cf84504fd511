# Possible violation: \d+ of \d+ bytes are missing after fsync
# Bug: K45
"""An O_DIRECT read fills a shared mapping while another thread maps an O_DIRECT descriptor of the
same file, for which the kernel drops all pages.

With --control, that descriptor has no O_DIRECT.
"""

import mmap
import os
from concurrent.futures import ThreadPoolExecutor

from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES, SLICE_BYTES = 16 * MIB, MIB // 4


def check_mapping(cluster):
    mount, other_mount = cluster.mounts
    write_file(f"{mount}/source", b"x" * FILE_BYTES)
    source = os.open(f"{mount}/source", os.O_RDONLY | os.O_DIRECT)
    target = os.open(f"{mount}/array", os.O_RDWR | os.O_CREAT)
    os.ftruncate(target, FILE_BYTES)
    view = memoryview(mmap.mmap(target, FILE_BYTES))

    def fill_slices():
        for offset in range(0, FILE_BYTES, SLICE_BYTES):
            assert os.preadv(source, [view[offset:][:SLICE_BYTES]], offset) == SLICE_BYTES

    with ThreadPoolExecutor() as executor:
        other = os.open(f"{mount}/array", os.O_RDONLY if IS_CONTROL else os.O_DIRECT)
        reads = executor.submit(fill_slices)
        while not reads.done():
            mmap.mmap(other, 1, prot=mmap.PROT_READ).close()
        reads.result()
    os.fsync(target)
    if lost_bytes := FILE_BYTES - read_file(f"{other_mount}/array").count(b"x"):
        return f"{lost_bytes} of {FILE_BYTES} bytes are missing after fsync"


run_scenario(check_mapping)
