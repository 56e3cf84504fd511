# Bug: K1
"""On a mount in its own pid namespace, each kind of descriptor changes a file that another mount
has extended. An append must keep that mount's bytes, and ordinary calls must still work.
"""

import ctypes
import os

from harness.files import MIB, read_file
from harness.libc import LIBC, write_asynchronously
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

OLD, LARGE = b"o" * (2 * MIB + 1), b"".join(b"%7d\n" % index for index in range(300_000))


def write_once(descriptor):
    """Unlike `os.write`, it does not repeat the call after EINTR."""
    assert LIBC.write(descriptor, b"new", 3) == 3


def append_record(descriptor):
    assert os.pwritev(descriptor, [LARGE], 0, os.RWF_APPEND) == len(LARGE)


def submit_record(descriptor):
    buffer = ctypes.create_string_buffer(LARGE)
    arguments = descriptor, ctypes.addressof(buffer), len(LARGE), 0, os.RWF_APPEND
    while (result := write_asynchronously(*arguments)) != len(LARGE):
        assert result in ("EINTR", "EIO"), result


# The further flags of the open, the offset of the other mount's bytes, the call, and the result.
CASES = [
    (0, 0, append_record, OLD + LARGE),
    (0, 0, submit_record, OLD + LARGE),
    (0, 0, lambda descriptor: os.write(descriptor, b"new"), b"new" + OLD[3:]),
    (0, 3, write_once, b"new" + OLD),
    (os.O_TRUNC, 0, write_once, b"new" + OLD[3:]),
]
TRUNCATION = (0, 0, lambda descriptor: os.ftruncate(descriptor, 0), b"")


def check_cluster(cluster):
    path, other_path = f"{start_isolated_mount(cluster)}/file", f"{cluster.mounts[0]}/file"
    problems = []
    for flags in (os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_DIRECT):
        cases = CASES + [TRUNCATION] * (not flags & os.O_DIRECT)
        for index, (further_flags, offset, change_file, expected) in enumerate(cases):
            descriptor = os.open(path, os.O_CREAT | flags | further_flags)
            with open(other_path, "r+b") as file:
                os.pwrite(file.fileno(), OLD, offset)
            change_file(descriptor)
            os.close(descriptor)
            if not read_file(path) == read_file(other_path) == expected:
                problems.append(f"flags={flags:o}: wrong content after case {index}")
            os.unlink(path)
    return problems


run_scenario(check_cluster, nodes=5, mounts=1)
