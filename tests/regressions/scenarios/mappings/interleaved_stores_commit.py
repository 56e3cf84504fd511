# Bug: K7
"""Two mounts store to interleaved, disjoint bytes of one mapped page. The later msync fails with
ESTALE and drops its stores, if that mount has read 80 MiB of the mapping meanwhile. The control
omits that read.
"""

import mmap
import os

from harness.calls import get_outcome
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    paths = [f"{mount}/array" for mount in cluster.mounts]
    write_file(paths[0], b"." * 4096 + os.urandom(80 * MIB))
    mappings = [mmap.mmap(os.open(path, os.O_RDWR), 0) for path in paths]
    for mapping in mappings:
        assert mapping[:1] == b"."
    if not IS_CONTROL:
        assert len(mappings[1][::4096]) > 0
    for index, mapping in enumerate(mappings):
        mapping[index:8:2] = b"AB"[index : index + 1] * 4
    outcomes = [get_outcome(mapping.flush) for mapping in mappings]
    actual = os.read(os.open(paths[0], os.O_RDONLY), 8)
    if outcomes != ["ok", "ok"] or actual != b"ABABABAB":
        return f"msync returned {outcomes}, and the file starts with {actual} instead of ABABABAB"


run_scenario(check_cluster, drive_size="64MiB", nodes=5)
