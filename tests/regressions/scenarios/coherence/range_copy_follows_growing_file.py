# Bug: K618
"""Once any call has returned a size, an open descriptor yields all bytes below it.

Mount 1 has a file open. Mount 0 appends to it, closes it, and gets the new size from `stat`.
Mount 1 then copies the file until `copy_file_range` or `sendfile` reports its end. `--control`
copies with `read` and `write`.
"""

import os

from harness.files import MIB, generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

COPY_STEPS = {
    "copy_file_range": lambda source, output: os.copy_file_range(source, output, 1 << 30),
    "sendfile": lambda source, output: os.sendfile(output, source, None, 1 << 30),
}
if IS_CONTROL:
    COPY_STEPS = {"read": lambda source, output: os.write(output, os.read(source, MIB))}


def check_copies(cluster):
    writer_mount, reader_mount = cluster.mounts
    head, tail, violations = generate_bytes(1, 2 * MIB), generate_bytes(2, 3 * MIB), []
    for name, copy_step in COPY_STEPS.items():
        write_file(f"{writer_mount}/{name}", head)
        source = os.open(f"{reader_mount}/{name}", os.O_RDONLY)
        write_file(f"{writer_mount}/{name}", tail, os.O_APPEND)
        size_bytes = os.stat(f"{writer_mount}/{name}").st_size
        output = os.open(f"{reader_mount}/{name}.copy", os.O_CREAT | os.O_WRONLY)
        while copy_step(source, output):
            pass
        os.close(output)
        if (actual := read_file(f"{writer_mount}/{name}.copy")) != head + tail:
            violations.append(f"{name} reported the end at {len(actual)} of {size_bytes} bytes")
    return violations


run_scenario(check_copies, shards=1, drive_size="64MiB", drive_model="none")
