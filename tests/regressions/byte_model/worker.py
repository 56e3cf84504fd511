"""A process that makes system calls on one file through one mount."""

import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os
import signal
import struct

from harness.libc import LIBC

MAX_FILE_BYTES = 4 << 20
CALL_TIMEOUT_SECONDS = 120
MAP_FIXED = 0x10
PROTECTION = mmap.PROT_READ | mmap.PROT_WRITE
FALLOCATE_MODES = {"allocate": 0, "punch": 3, "zero": 16}
OPEN_FLAGS = {
    "read_write": os.O_RDWR,
    "write_only": os.O_WRONLY,
    "direct": os.O_RDWR | os.O_DIRECT,
    "append": os.O_WRONLY | os.O_APPEND,
    "read_only": os.O_RDONLY,
}
WRITE_DESCRIPTORS = ("read_write", "write_only", "direct")
READ_DESCRIPTORS = ("read_write", "read_only", "direct")
LOCK_KINDS = ("flock", "process", "description")


class ViolationError(Exception):
    """The filesystem has returned wrong bytes or an error, or has not answered."""


class CallError(ViolationError):
    """A system call has returned an error, or an access to the mapping has raised SIGBUS."""

    def __init__(self, message, call_name):
        super().__init__(message)
        self.call_name = call_name


def check_result(result):
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def copy_content(source, destination):
    offset = 0
    while count := os.copy_file_range(source, destination, MAX_FILE_BYTES, offset, offset):
        offset += count


class OpenFile:
    """The descriptors and the mapping of a worker. Each is created at its first use."""

    def __init__(self, path):
        self.path, self.descriptors, self.address = path, {}, None
        self.has_bus_error = False

    def get_descriptor(self, name):
        if name not in self.descriptors:
            self.descriptors[name] = os.open(self.path, OPEN_FLAGS[name])
        return self.descriptors[name]

    def get_address(self):
        if self.address is None:
            descriptor = self.get_descriptor("read_write")
            address = LIBC.mmap(None, MAX_FILE_BYTES, PROTECTION, mmap.MAP_SHARED, descriptor, 0)
            check_result(ctypes.c_long(address).value)
            self.address = address
        return self.address

    def unmap_file(self):
        if self.address is not None:
            check_result(LIBC.munmap(self.address, MAX_FILE_BYTES))
            self.address = None

    def handle_bus_error(self, _):
        """Let the failed access continue in anonymous memory. `run_call` then reports it."""
        self.has_bus_error = True
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_FIXED
        if LIBC.mmap(self.address, MAX_FILE_BYTES, PROTECTION, flags, -1, 0) != self.address:
            os.abort()

    def run_call(self, name, *arguments):
        result = getattr(self, name)(*arguments)
        if self.has_bus_error:
            self.has_bus_error = False
            self.unmap_file()
            raise OSError(errno.EFAULT, "SIGBUS")
        return result

    def write(self, name, offset, data):
        count = os.pwrite(self.get_descriptor(name), data, offset)
        assert count == len(data), f"short write of {count} bytes"

    def append(self, name, data):
        flags = 0 if name == "append" else os.RWF_APPEND
        count = os.pwritev(self.get_descriptor(name), [data], 0, flags)
        assert count == len(data), f"short append of {count} bytes"

    def store(self, offset, data):
        ctypes.memmove(self.get_address() + offset, data, len(data))

    def truncate(self, name, size):
        os.truncate(self.get_descriptor(name) if name else self.path, size)

    def fallocate(self, mode, offset, length):
        descriptor, mode = self.get_descriptor("write_only"), FALLOCATE_MODES[mode]
        check_result(LIBC.fallocate(descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length)))

    def save_backup(self, index):
        with open(f"{self.path}.{index}", "wb") as backup:
            # A new descriptor has the current size.
            self.reopen()
            copy_content(self.get_descriptor("read_only"), backup.fileno())

    def restore_backup(self, index, is_punched):
        """Clone a backup into the file, after a hole or a truncation has removed its data."""
        descriptor = self.get_descriptor("write_only")
        with open(f"{self.path}.{index}", "rb") as backup:
            if is_punched:
                self.fallocate("punch", 0, MAX_FILE_BYTES)
            os.ftruncate(descriptor, os.fstat(backup.fileno()).st_size if is_punched else 0)
            copy_content(backup.fileno(), descriptor)

    def set_old_time(self):
        """Readers of a recently changed file bypass the page cache."""
        os.utime(self.path, (0, 0))

    def remove_backups(self, count):
        for index in range(count):
            os.unlink(f"{self.path}.{index}")

    def read(self, name, offset, length):
        if name == "mapping":
            return ctypes.string_at(self.get_address() + offset, length) if length else b""
        return os.pread(self.get_descriptor(name), length, offset)

    def get_size(self):
        return os.fstat(self.get_descriptor("read_only")).st_size

    def sync(self):
        if self.address is not None:
            check_result(LIBC.msync(self.address, MAX_FILE_BYTES, 4))
        os.fsync(self.get_descriptor("write_only"))

    def evict_pages(self):
        if self.address is not None:
            address = ctypes.c_void_p(self.address)
            check_result(LIBC.madvise(address, ctypes.c_size_t(MAX_FILE_BYTES), mmap.MADV_DONTNEED))
        os.posix_fadvise(self.get_descriptor("read_only"), 0, 0, os.POSIX_FADV_DONTNEED)

    def reopen(self):
        os.close(os.open(self.path, os.O_RDONLY))

    def set_lock(self, kind, is_locked):
        descriptor = self.get_descriptor("read_write")
        if kind == "flock":
            fcntl.flock(descriptor, fcntl.LOCK_EX if is_locked else fcntl.LOCK_UN)
        else:
            command = fcntl.F_SETLKW if kind == "process" else fcntl.F_OFD_SETLKW
            lock_type = fcntl.F_WRLCK if is_locked else fcntl.F_UNLCK
            fcntl.fcntl(descriptor, command, struct.pack("hhqqi4x", lock_type, 0, 0, 0, 0))

    def close(self):
        self.unmap_file()
        while self.descriptors:
            os.close(self.descriptors.popitem()[1])

    def select_path(self, path):
        self.close()
        self.path = path


def serve_calls(connection):
    file = OpenFile(None)
    # A handler of Python's `signal` module would run only after the access, which never ends.
    handler = ctypes.CFUNCTYPE(None, ctypes.c_int)(file.handle_bus_error)
    LIBC.signal(signal.SIGBUS, handler)
    while True:
        results = []
        for call in connection.recv():
            try:
                results.append(file.run_call(*call))
            except (OSError, AssertionError) as error:
                results.append(error)
                break
        connection.send(results)


def format_call(call):
    return " ".join(f"<{len(x)} bytes>" if isinstance(x, bytes) else str(x) for x in call)


class Worker:
    """Create all workers before any thread, because each is a fork."""

    def __init__(self, mount_index, mount_path):
        self.mount_index, self.mount_path, self.trace = mount_index, mount_path, []
        self.connection, child_connection = multiprocessing.Pipe()
        self.process = multiprocessing.Process(
            target=serve_calls, args=(child_connection,), daemon=True
        )
        self.process.start()
        child_connection.close()

    def run_calls(self, calls):
        """Run methods of `OpenFile` without a pause between them, and return their results."""
        prefix = f"mount {self.mount_index}, pid {self.process.pid}"
        self.trace.extend(f"{prefix}: {format_call(call)}" for call in calls)
        self.connection.send(calls)
        description = f"{prefix}: one of [{', '.join(map(format_call, calls))}]"
        if not self.connection.poll(CALL_TIMEOUT_SECONDS):
            raise ViolationError(f"{description} took over {CALL_TIMEOUT_SECONDS} s")
        try:
            results = self.connection.recv()
        except EOFError:
            self.process.join(5)
            raise ViolationError(f"{description} ended with {self.process.exitcode}") from None
        if results and isinstance(results[-1], Exception):
            call = calls[len(results) - 1]
            raise CallError(f"{prefix}: {format_call(call)} failed with {results[-1]!r}", call[0])
        return results

    def run_call(self, *call):
        return self.run_calls([call])[0]
