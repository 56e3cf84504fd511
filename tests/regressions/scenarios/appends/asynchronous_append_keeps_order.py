# Bug: K48
"""After another mount's truncation, the 1 MiB parts of one io_submit append reach the file in the
wrong order.
"""

import ctypes
import mmap
import os

from harness.files import MIB, read_file, write_file
from harness.libc import LIBC, write_asynchronously
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 300
DATA = b"a" * MIB + b"b" * 4096


def test_append_order(cluster):
    address = LIBC.mmap(
        None,
        len(DATA),
        mmap.PROT_READ | mmap.PROT_WRITE,
        mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS,
        -1,
        0,
    )
    ctypes.memmove(address, DATA, len(DATA))
    wrong_contents = []
    for index in range(ROUND_COUNT):
        path, other_path = (f"{mount}/log{index}" for mount in cluster.mounts)
        write_file(path, bytes(MIB))
        os.truncate(path if IS_CONTROL else other_path, 0)
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_DIRECT)
        if (result := write_asynchronously(descriptor, address, len(DATA), 0)) != len(DATA):
            raise RuntimeError(f"the append returned {result}")
        os.fsync(descriptor)
        os.close(descriptor)
        if (content := read_file(other_path)) != DATA:
            wrong_contents.append(
                f"size {len(content)}, first 'b' at offset {content.find(b'b')} instead of {MIB}"
            )
        os.truncate(path, 0)
    if wrong_contents:
        return (
            f"{len(wrong_contents)} of {ROUND_COUNT} files differ from their only append:"
            f" {wrong_contents[0]}"
        )


run_scenario(test_append_order, nodes=6)
