# Bug: K1
"""After `ftruncate` has extended a file, an overwrite of 1 MiB through io_submit is appended, if
its thread's next io_submit appends the same bytes with RWF_APPEND. All calls succeed.

With --control, the two writes have different bytes.
"""

import ctypes
import mmap
import os
import struct

from harness.files import MIB, read_file
from harness.libc import AIO_CONTEXT, IOCB_CMD_PWRITE, call_kernel
from harness.scenario import IS_CONTROL, run_scenario

BLOCK_BYTES, FILE_COUNT = MIB, 10
CALL_NUMBERS = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}
IO_SETUP, IO_SUBMIT, IO_GETEVENTS = CALL_NUMBERS[os.uname().machine]


def overwrite_and_append(descriptor, header, record):
    """Submit each write in its own call, and then wait for both."""
    blocks, events = [], (ctypes.c_long * 4 * 2)()
    for flags, buffer in ((0, header), (os.RWF_APPEND, record)):
        fields = flags, IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), BLOCK_BYTES
        blocks.append(ctypes.create_string_buffer(struct.pack("12xIH2xIQQ24x", *fields)))
    for pointer in [ctypes.pointer(block) for block in blocks]:
        call_kernel(IO_SUBMIT, AIO_CONTEXT.value, 1, ctypes.addressof(pointer))
    call_kernel(IO_GETEVENTS, AIO_CONTEXT.value, 2, 2, ctypes.addressof(events), 0)
    assert [event[2] for event in events] == [BLOCK_BYTES] * 2


def check_cluster(cluster):
    expected, wrong_contents = b"nr" if IS_CONTROL else b"nn", []
    call_kernel(IO_SETUP, 2, ctypes.addressof(AIO_CONTEXT))
    header, record = ((ctypes.c_char * MIB).from_buffer(mmap.mmap(-1, MIB)) for _ in expected)
    header.raw, record.raw = (bytes([value]) * MIB for value in expected)
    for index in range(FILE_COUNT):
        path, other_path = (f"{mount}/{index}" for mount in cluster.mounts)
        with open(path, "wb", 0) as file:
            file.truncate(BLOCK_BYTES)
            overwrite_and_append(file.fileno(), header, record)
            os.fsync(file.fileno())
        if (content := read_file(other_path)[::BLOCK_BYTES]) != expected:
            wrong_contents.append(content)
    if wrong_contents:
        return f"{len(wrong_contents)} files have the blocks {set(wrong_contents)}, not {expected}"


run_scenario(check_cluster, nodes=5)
