# Bug: K600
"""An open after another mount's `cp BACKUP FILE` returns the restored bytes.

`cp` of coreutils 9 calls copy_file_range, which clones the extents. With --control, the
restoring `cp` has --reflink=never, and so writes the bytes.
"""

import fcntl
import os
import subprocess
import time

from harness.cluster import log
from harness.files import KIB, MIB, generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

EDIT = b"EDITED.." * 1024


def copy_file(source, target, *flags):
    subprocess.run(["cp", *flags, source, target], check=True)


def overwrite_start(path):
    with open(path, "r+b") as file:
        file.write(EDIT)


def edit_locally(local_path, _):
    overwrite_start(local_path)


def read_remote_edit(local_path, remote_path):
    with open(local_path, "rb", buffering=0) as reader:
        overwrite_start(remote_path)
        os.fstat(reader.fileno())
        reader.read(len(EDIT))


def read_under_lock(path):
    with open(path, "rb", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        return file.readall()


def check_restores(cluster):
    violations = []
    for size_bytes in (64 * KIB, MIB, 4 * MIB):
        for cache_edit in (edit_locally, read_remote_edit):
            name = f"{cache_edit.__name__}-{size_bytes}"
            local_path, remote_path = (f"{mount}/{name}" for mount in cluster.mounts)
            expected = generate_bytes(name, size_bytes)
            write_file(local_path, expected)
            copy_file(local_path, f"{local_path}.backup")
            cache_edit(local_path, remote_path)
            copy_file(f"{remote_path}.backup", remote_path, *["--reflink=never"] * IS_CONTROL)
            assert read_file(remote_path) == expected
            time.sleep(1)
            for read in (read_file, read_under_lock):
                actual = read(local_path)
                log(name, read.__name__, "correct" if actual == expected else actual[:16])
                if actual != expected:
                    violations.append(f"{name}: {read.__name__} returned {actual[:16]}...")
    return violations


run_scenario(check_restores)
