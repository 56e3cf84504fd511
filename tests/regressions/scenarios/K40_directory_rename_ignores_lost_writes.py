"""A directory's rename succeeds although the commit that it starts for a file below it fails."""

import os
import time

from harness.calls import get_outcome
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

DATA = b"x" * 5000
CREATE_FLAGS = os.O_WRONLY | os.O_CREAT


def open_moved_file(tree):
    descriptor = os.open(f"{tree}/shard", CREATE_FLAGS)
    os.rename(f"{tree}/shard", f"{tree}/temporary/shard")
    return descriptor


def open_linked_file(tree):
    descriptor = os.open(f"{tree}/temporary/shard", CREATE_FLAGS)
    os.link(f"{tree}/temporary/shard", f"{tree}/latest")
    return descriptor


def open_plain_file(tree):
    return os.open(f"{tree}/temporary/shard", CREATE_FLAGS)


def test_directory_rename(cluster):
    failures = []
    for open_file in [open_plain_file] if IS_CONTROL else [open_moved_file, open_linked_file]:
        tree, other_tree = (f"{mount}/{open_file.__name__}" for mount in cluster.mounts)
        os.makedirs(f"{tree}/temporary")
        cluster.check_admin("quota", "set", "--path", tree, "--bytes", "1MiB")
        descriptor = open_file(tree)
        write_file(f"{other_tree}/other_job", bytes(MIB - 1000))
        time.sleep(1)
        write_result = get_outcome(os.write, descriptor, DATA)
        rename_result = get_outcome(os.rename, f"{tree}/temporary", f"{tree}/final")
        print(f"{open_file.__name__}: write={write_result} rename={rename_result}")
        if (
            write_result == rename_result == "ok"
            and (content := read_file(f"{other_tree}/final/shard")) != DATA
        ):
            failures.append(
                f"{open_file.__name__}: rename published {len(content)} of {len(DATA)} bytes"
            )
    return "; ".join(failures)


run_scenario(test_directory_rename, nodes=6)
