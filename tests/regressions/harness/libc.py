"""System calls that Python does not wrap, and a preloaded clock offset."""

import ctypes
import errno
import os
import platform
import struct
import subprocess

MNT_FORCE, MNT_DETACH = 1, 2
CLONE_NEWNET = 0x40000000
IOCB_CMD_PWRITE = 1
AIO_CONTEXT = ctypes.c_ulong()
CALL_NUMBERS = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}
IO_SETUP, IO_SUBMIT, IO_GETEVENTS = CALL_NUMBERS[platform.machine()]

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p
LIBC.mmap.argtypes = [
    ctypes.c_void_p,
    ctypes.c_size_t,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_long,
]
LIBC.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
LIBC.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def call_kernel(*arguments):
    if LIBC.syscall(*map(ctypes.c_long, arguments)) < 0:
        raise OSError(ctypes.get_errno(), f"system call {arguments[0]} failed")


def write_asynchronously(descriptor, address, length_bytes, offset, flags=0):
    """Write with io_submit and wait for the result. Return the errno name or the byte count."""
    return submit_writes([(descriptor, address, length_bytes, offset, flags)])[0]


def submit_writes(writes):
    """Do the same for several writes in one call."""
    if not AIO_CONTEXT.value:
        call_kernel(IO_SETUP, 16, ctypes.addressof(AIO_CONTEXT))
    iocbs = [
        ctypes.create_string_buffer(
            struct.pack("Q4xIH2xIQQq16x", index, flags, IOCB_CMD_PWRITE, *fields)
        )
        for index, (*fields, flags) in enumerate(writes)
    ]
    count = len(iocbs)
    pointers = (ctypes.c_void_p * count)(*map(ctypes.addressof, iocbs))
    events = (ctypes.c_long * 4 * count)()
    call_kernel(IO_SUBMIT, AIO_CONTEXT.value, count, ctypes.addressof(pointers))
    call_kernel(IO_GETEVENTS, AIO_CONTEXT.value, count, count, ctypes.addressof(events), 0)
    results = [result for _, _, result, _ in sorted(map(tuple, events))]
    return [errno.errorcode[-result] if result < 0 else result for result in results]


def create_skewed_environment(output_directory, offset_seconds):
    """Return an environment in which one process reads CLOCK_REALTIME with
    `offset_seconds` added.
    """
    source = """
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <time.h>
        int clock_gettime(clockid_t clock_id, struct timespec *value) {
            static int (*read_clock)(clockid_t, struct timespec *);
            if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
            int result = read_clock(clock_id, value);
            if (result == 0 && clock_id == CLOCK_REALTIME) value->tv_sec += OFFSET_SECONDS;
            return result;
        }"""
    path = f"{output_directory}/clock_offset_{offset_seconds}.so"
    if not os.path.exists(path):
        subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                f"-DOFFSET_SECONDS={offset_seconds}",
                "-o",
                path,
                "-x",
                "c",
                "-",
                "-ldl",
            ],
            input=source,
            text=True,
            check=True,
        )
    return {**os.environ, "LD_PRELOAD": path}


def overwrite_and_append(descriptor, header, record, length_bytes):
    """Submit each write in its own call, and then wait for both."""
    blocks, events = [], (ctypes.c_long * 4 * 2)()
    for flags, buffer in ((0, header), (os.RWF_APPEND, record)):
        fields = flags, IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), length_bytes
        blocks.append(ctypes.create_string_buffer(struct.pack("12xIH2xIQQ24x", *fields)))
    for pointer in [ctypes.pointer(block) for block in blocks]:
        call_kernel(IO_SUBMIT, AIO_CONTEXT.value, 1, ctypes.addressof(pointer))
    call_kernel(IO_GETEVENTS, AIO_CONTEXT.value, 2, 2, ctypes.addressof(events), 0)
    assert [event[2] for event in events] == [length_bytes] * 2
