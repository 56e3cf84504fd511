# Bug: K1
"""RWF_APPEND through io_submit overwrites another mount's synced record.

--control opens the file with O_APPEND.
"""

import ctypes
import os
import platform
import struct

from harness.files import read_file, write_file
from harness.libc import AIO_CONTEXT, IOCB_CMD_PWRITE, call_kernel
from harness.scenario import IS_CONTROL, run_scenario

IO_SETUP, IO_DESTROY, IO_SUBMIT = {"x86_64": (206, 207, 209), "aarch64": (0, 1, 2)}[
    platform.machine()
]


def submit_append(descriptor, data):
    buffer = ctypes.create_string_buffer(data)
    fields = os.RWF_APPEND, IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), len(data)
    iocb_pointer = ctypes.pointer(
        ctypes.create_string_buffer(struct.pack("12xIH2xIQQ24x", *fields))
    )
    call_kernel(IO_SETUP, 1, ctypes.addressof(AIO_CONTEXT))
    call_kernel(IO_SUBMIT, AIO_CONTEXT.value, 1, ctypes.addressof(iocb_pointer))
    call_kernel(IO_DESTROY, AIO_CONTEXT.value)  # Waits for the write.


def check_cluster(cluster):
    path, other_path = (f"{mount}/log" for mount in cluster.mounts)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | (os.O_APPEND if IS_CONTROL else 0))
    write_file(other_path, b"first", os.O_APPEND)
    submit_append(descriptor, b"second")
    os.fsync(descriptor)
    if (content := read_file(other_path)) != b"firstsecond":
        return f"the log holds {content}, expected b'firstsecond'"


run_scenario(check_cluster, nodes=5)
