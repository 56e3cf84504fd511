# Bug: K45
# Bug: K45
"""An asynchronous read changes only its own buffer.

A thread submits a direct read, and reads the same range with `pread` into a second buffer. Once
`pread` has returned, it stores a marker to that buffer, which must stay. Another file is open with
`O_RDWR`. `--control` submits the read of another range.
"""

import ctypes
import mmap
import os
import struct

from harness.files import generate_bytes, write_file
from harness.libc import AIO_CONTEXT, IO_GETEVENTS, IO_SETUP, IO_SUBMIT, call_kernel
from harness.scenario import IS_CONTROL, run_scenario

BLOCK_BYTES, ROUND_COUNT, IOCB_CMD_PREAD = 512 << 10, 500, 0
MARKER = b"marker.."


def check_cluster(cluster):
    mount = cluster.mounts[0]
    write_file(f"{mount}/source", generate_bytes(1, 2 * BLOCK_BYTES))
    os.open(f"{mount}/unrelated", os.O_RDWR | os.O_CREAT)
    source = os.open(f"{mount}/source", os.O_RDONLY | os.O_DIRECT)
    asynchronous_buffer, buffer = mmap.mmap(-1, BLOCK_BYTES), mmap.mmap(-1, BLOCK_BYTES)
    address = ctypes.addressof(ctypes.c_char.from_buffer(asynchronous_buffer))
    fields = IOCB_CMD_PREAD, source, address, BLOCK_BYTES, 0 if not IS_CONTROL else BLOCK_BYTES
    block = ctypes.create_string_buffer(struct.pack("16xH2xIQQq16x", *fields))
    pointer, event = ctypes.pointer(block), (ctypes.c_long * 4)()
    call_kernel(IO_SETUP, 16, ctypes.addressof(AIO_CONTEXT))
    changed_count = error_count = 0
    for _ in range(ROUND_COUNT):
        call_kernel(IO_SUBMIT, AIO_CONTEXT.value, 1, ctypes.addressof(pointer))
        assert os.preadv(source, [buffer], 0) == BLOCK_BYTES
        buffer[-len(MARKER) :] = MARKER
        call_kernel(IO_GETEVENTS, AIO_CONTEXT.value, 1, 1, ctypes.addressof(event), 0)
        changed_count += buffer[-len(MARKER) :] != MARKER
        error_count += event[2] != BLOCK_BYTES
    if changed_count or error_count:
        return (
            f"in {changed_count} of {ROUND_COUNT} rounds the buffer changed after its pread "
            f"had returned; {error_count} asynchronous reads failed"
        )
    return None


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")
