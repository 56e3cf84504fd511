# Bug: K1
"""An overwrite through io_submit is appended instead, if its thread's next io_submit appends the
same bytes with RWF_APPEND. Both writes and `fsync` succeed, and the old bytes stay.

With --control, the two writes have different bytes.
"""

import ctypes
import os
import struct

from harness.files import read_file
from harness.libc import AIO_CONTEXT, IOCB_CMD_PWRITE, call_kernel, write_asynchronously
from harness.scenario import IS_CONTROL, run_scenario

BLOCK_BYTES, FILE_COUNT = 4096, 20
IO_SUBMIT, IO_GETEVENTS = {"x86_64": (209, 208), "aarch64": (2, 4)}[os.uname().machine]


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
    old_header, header, record = (
        ctypes.create_string_buffer(bytes([value]) * BLOCK_BYTES) for value in b"o" + expected
    )
    for index in range(FILE_COUNT):
        path, other_path = (f"{mount}/{index}" for mount in cluster.mounts)
        with open(path, "wb", 0) as file:
            write_asynchronously(file.fileno(), ctypes.addressof(old_header), BLOCK_BYTES, 0)
            overwrite_and_append(file.fileno(), header, record)
            os.fsync(file.fileno())
        if (content := read_file(other_path)[::BLOCK_BYTES]) != expected:
            wrong_contents.append(content)
    if wrong_contents:
        return f"{len(wrong_contents)} files have the blocks {set(wrong_contents)}, not {expected}"


run_scenario(check_cluster, nodes=5)
