# Bug: K201
"""A quota is lowered below an accepted write. Its mount pads another mount's later, closed rewrite
with zeros. In the control, the write fits into the quota.
"""

import os
import time

from harness.files import KIB, MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

NEW_CONTENT = b"BBBB"


def check_case(cluster, name, flags):
    directories = [f"{mount}/{name}" for mount in cluster.mounts]
    path, other_path = (f"{directory}/file" for directory in directories)

    def set_quota(limit):
        cluster.check_admin("quota set --path", directories[0], "--bytes", limit)

    os.mkdir(directories[0])
    write_file(path, b"A" * MIB)
    set_quota("1GiB")
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, b"A" * 128 * KIB, MIB)
    set_quota("1GiB" if IS_CONTROL else MIB)
    time.sleep(0.5)
    write_file(other_path, NEW_CONTENT)
    reader = os.open(path, flags)
    size_bytes, content = os.fstat(reader).st_size, b""
    while block := os.read(reader, 64 * KIB):
        content += block
    os.close(reader)
    os.close(descriptor)
    if (size_bytes, content) != (len(NEW_CONTENT), NEW_CONTENT):
        return [f"{name}: st_size={size_bytes}, and read {len(content)} bytes from {content[:8]}"]
    return []


def check_cluster(cluster):
    return check_case(cluster, "O_RDONLY", os.O_RDONLY) + check_case(cluster, "O_RDWR", os.O_RDWR)


run_scenario(check_cluster, nodes=5)
