"""File contents, and sets of files whose contents follow from their names."""

import collections
import errno
import glob
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness.calls import get_outcome

KIB, MIB = 1 << 10, 1 << 20


def generate_bytes(seed, size):
    return random.Random(seed).randbytes(size)


def write_all(descriptor, data):
    view = memoryview(data)
    while view:
        view = view[os.write(descriptor, view[:MIB]) :]


def write_file(path, data, flags=os.O_TRUNC):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | flags, 0o644)
    try:
        write_all(descriptor, data)
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def read_file(path):
    with open(path, "rb", buffering=0) as file:
        return file.readall()


def read_text(path):
    return read_file(path).decode(errors="replace")


def fill_drives(directory):
    """Write files until even one of 32 KiB fails with ENOSPC."""
    for size_bytes in (2 * MIB, 32 * KIB):
        for index in range(2000):
            outcome = get_outcome(
                write_file, f"{directory}/filler-{size_bytes}-{index}", b"x" * size_bytes
            )
            if outcome != "ok":
                break
        assert outcome == "ENOSPC", outcome
        time.sleep(2)


class Dataset:
    """Files that are written on the first mount and verified on the last. `sizes` lists them."""

    def __init__(self, mounts):
        self.mounts, self.sizes = mounts, {}

    def get_path(self, name):
        return f"{self.mounts[0]}/{name}"

    def write_files(self, sizes, timeout=200, thread_count=4):
        """Write and fsync a file for each name and size in `sizes`."""

        def write_name(name):
            os.makedirs(os.path.dirname(self.get_path(name)), exist_ok=True)
            write_file(self.get_path(name), generate_bytes(name, sizes[name]))

        list(ThreadPoolExecutor(thread_count).map(write_name, sizes, timeout=timeout))
        self.sizes |= sizes
        return sizes

    def write_tree(self, prefix, count, size, timeout=120, thread_count=4):
        """Write `count` files in eight directories, and return their names."""
        sizes = {f"{prefix}{index % 8}/f{index}": size for index in range(count)}
        return list(self.write_files(sizes, timeout, thread_count))

    def verify_file(self, name, size):
        """Return "ok", "wrong bytes" or an errno name."""
        try:
            with open(f"{self.mounts[-1]}/{name}", "rb", buffering=0) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                return "ok" if file.readall() == generate_bytes(name, size) else "wrong bytes"
        except OSError as error:
            return errno.errorcode[error.errno]

    def find_bad_files(self, sizes, timeout=200):
        """Return the result of `verify_file` for each name in `sizes` where it is not "ok"."""
        results = ThreadPoolExecutor(16).map(
            self.verify_file, sizes, sizes.values(), timeout=timeout
        )
        return {name: result for name, result in zip(sizes, results, strict=True) if result != "ok"}

    def count_bad_files(self):
        """Return the number of bad files by result."""
        return dict(collections.Counter(self.find_bad_files(self.sizes).values()))


def list_unnamed_files(pid):
    paths = filter(os.path.isfile, glob.glob(f"/proc/{pid}/fd/*"))
    return [path for path in paths if os.stat(path).st_nlink == 0]
