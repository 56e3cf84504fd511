# Expected violation: (copy_file_range|sendfile) at the former end copied 0 of 1000 bytes
# Bug: K618
"""A copy that starts at the size that its host last saw gets another mount's later bytes.

The kernel answers it without a request. With --control, `fstat` precedes the copy.
"""

import os

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD = b"r" * 1000
COPIES = {
    "copy_file_range": lambda source, output: os.copy_file_range(source, output, 9000, len(RECORD)),
    "sendfile": lambda source, output: os.sendfile(output, source, len(RECORD), 9000),
}


def check_copies(cluster):
    violations = []
    for name, copy_range in COPIES.items():
        writer_path, reader_path = (f"{mount}/{name}" for mount in cluster.mounts)
        write_file(writer_path, RECORD)
        source = os.open(reader_path, os.O_RDONLY)
        write_file(writer_path, RECORD, os.O_APPEND)
        if IS_CONTROL:
            os.fstat(source)
        count = copy_range(source, os.open(f"{reader_path}.copy", os.O_CREAT | os.O_WRONLY))
        if count != len(RECORD):
            violations.append(f"{name} at the former end copied {count} of {len(RECORD)} bytes")
    return violations


run_scenario(check_copies, nodes=5, drive_model="none")
