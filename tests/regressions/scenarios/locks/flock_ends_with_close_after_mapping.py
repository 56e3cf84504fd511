# Bug: K71
"""One process locks a file, reads it through a mapping, closes it and opens it again. Its
flock(LOCK_NB) then fails with EAGAIN, although no other descriptor exists. The control calls
flock(LOCK_UN) before the close.
"""

import collections
import fcntl
import mmap
import os

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    paths, outcomes = [f"{mount}/array" for mount in cluster.mounts], collections.Counter()
    write_file(paths[0], b"x" * 400 * MIB)
    for index in range(10):
        descriptor = os.open(paths[0], os.O_RDWR)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        with mmap.mmap(descriptor, 0) as mapping:
            assert mapping[::4096].count(b"x") == len(mapping) // 4096
        if IS_CONTROL:
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)
        descriptor = os.open(paths[index % 2], os.O_RDWR)
        outcomes[
            f"{('same', 'other')[index % 2]} mount:"
            f" {get_outcome(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)}"
        ] += 1
        os.close(descriptor)
    log(dict(outcomes))
    if any(not outcome.endswith("ok") for outcome in outcomes):
        return f"flock(LOCK_NB) after the last close of the only holder: {dict(outcomes)}"


run_scenario(check_cluster, nodes=5)
