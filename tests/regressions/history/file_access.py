"""The system calls and commands that several workers use."""

import contextlib
import ctypes
import errno
import mmap
import os
import random
import stat
import struct
import zlib

from harness.files import MIB, read_file
from harness.libc import LIBC
from history.state import MAPPING_BYTES, context


def call_libc(name, *arguments):
    converted = [
        os.fsencode(value) if isinstance(value, str) else ctypes.c_long(value)
        for value in arguments
    ]
    if LIBC[name](*converted) < 0:
        raise OSError(ctypes.get_errno(), name)


def rename_with_flags(source, target, flags):
    call_libc("renameat2", -100, source, -100, target, flags)


@contextlib.contextmanager
def open_descriptor(path, flags, **keywords):
    descriptor = os.open(path, flags, 0o644, **keywords)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def map_file(descriptor, is_writable):
    address = LIBC.mmap(
        None,
        MAPPING_BYTES,
        mmap.PROT_READ | mmap.PROT_WRITE * is_writable,
        mmap.MAP_SHARED,
        descriptor,
        0,
    )
    if address == 2**64 - 1:
        raise OSError(ctypes.get_errno(), "mmap")
    return address


def access_mapping(address, offset, length, data=None):
    """Load or store inside a system call, so that a failed page gives EFAULT instead of SIGBUS."""
    part = (ctypes.c_char * length).from_address(address + offset)
    if data:
        os.pwrite(context.scratch_descriptor, data, 0)
    if (os.preadv if data else os.pwritev)(context.scratch_descriptor, [part], 0) != length:
        raise OSError(errno.EFAULT, "mapping")
    return data or os.pread(context.scratch_descriptor, length, 0)


def read_by_method(descriptor, method):
    if method == "mmap" and (size := os.fstat(descriptor).st_size):
        address = map_file(descriptor, False)
        try:
            return access_mapping(address, 0, size)
        finally:
            LIBC.munmap(address, MAPPING_BYTES)
    data, step = b"", random.choice([30000, 65536, MIB])
    if method == "seek":
        size = os.fstat(descriptor).st_size
        while len(data) < size:
            try:
                start = os.lseek(descriptor, len(data), os.SEEK_DATA)
            except OSError as error:
                if error.errno != errno.ENXIO:
                    raise
                break
            data = data.ljust(start, b"\0") + (
                part := os.pread(
                    descriptor, os.lseek(descriptor, start, os.SEEK_HOLE) - start, start
                )
            )
            if not part:
                break
        return data.ljust(size, b"\0")
    while True:
        if method == "sendfile":
            os.lseek(context.scratch_descriptor, 0, 0)
            part = os.pread(
                context.scratch_descriptor,
                os.sendfile(context.scratch_descriptor, descriptor, len(data), step),
                0,
            )
        else:
            part = os.pread(descriptor, step, len(data))
        if not part:
            return data
        data += part


def describe_entry(path):
    status = os.lstat(path)
    if stat.S_ISLNK(status.st_mode):
        return status.st_uid, status.st_nlink, os.readlink(path)
    common = (
        status.st_mode,
        status.st_uid,
        status.st_gid,
        sorted((name, os.getxattr(path, name).hex()) for name in os.listxattr(path)),
    )
    if stat.S_ISDIR(status.st_mode):
        return common, sorted(os.listdir(path)), os.lstat(path).st_nlink
    return (
        common,
        status.st_nlink,
        status.st_size,
        min(status.st_mtime_ns, 10**15),
        zlib.crc32(read_file(path)),
    )


def make_acl(number):
    generator = random.Random(number)
    entries = [
        (1, 7, -1),
        (2, generator.choice([0, 5, 7]), generator.choice([1001, 1002])),
        (4, generator.choice([0, 5, 7]), -1),
        (16, generator.choice([5, 7, 7]), -1),
        (32, generator.choice([0, 5, 7]), -1),
    ]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def raise_error(error):
    raise error


def run_tool(*arguments):
    exit_status, output = context.cluster.run_binary(*arguments, timeout=300)
    if exit_status:
        raise OSError(
            errno.ENOSPC if "No space" in output or "reclaimed" in output else errno.EIO,
            f"{arguments[:2]} exited with {exit_status}: {output[-400:]}",
        )
