# Possible violation: ^\d+ bytes of the reads are missing after msync$
# Bug: K45
"""Uncached reads fill one half of each page of a mapping, while another mount writes to the other
half. Its recalls drop the pages that a read has pinned. The control writes to other pages.
"""

import mmap
import os
import subprocess
import sys

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

PAGE_COUNT, SLICE_BYTES = 200, mmap.PAGESIZE // 2
ARRAY_BYTES = PAGE_COUNT * mmap.PAGESIZE
WRITER_PROGRAM = f"""
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
for line in sys.stdin:
    os.pwrite(descriptor, b"w", int(line) + {SLICE_BYTES + IS_CONTROL * ARRAY_BYTES})
    os.fsync(descriptor)
    print(flush=True)
"""


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    write_file(f"{other_mount}/source", b"x" * ARRAY_BYTES * 64)
    write_file(f"{mount}/array", b"." * ARRAY_BYTES * 2)
    source = os.open(f"{mount}/source", os.O_RDONLY | os.O_DIRECT)
    mapping = mmap.mmap(os.open(f"{mount}/array", os.O_RDWR), ARRAY_BYTES)
    writer = subprocess.Popen(
        [sys.executable, "-c", WRITER_PROGRAM, f"{other_mount}/array"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    offsets = range(0, ARRAY_BYTES, mmap.PAGESIZE)
    for offset in offsets:
        assert mapping[offset] == ord(".")
        writer.stdin.write(b"%d\n" % offset)
        buffer = memoryview(mapping)[offset : offset + SLICE_BYTES]
        assert (
            os.preadv(source, [buffer], (ARRAY_BYTES - mmap.PAGESIZE - offset) * 64) == SLICE_BYTES
        )
        assert writer.stdout.readline()
    mapping.flush()
    if lost_bytes := PAGE_COUNT * SLICE_BYTES - read_file(f"{other_mount}/array").count(b"x"):
        return f"{lost_bytes} bytes of the reads are missing after msync"
    return None


run_scenario(check_cluster, nodes=5)
