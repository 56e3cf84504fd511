# Bug: K58
"""A tree is imported, gains a hard link in the source, and is imported again. The second import
reaches a quota.

With --control, there is no quota.
"""

import os

from harness.cluster import log
from harness.files import MIB, generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_import(cluster):
    source, expected = cluster.scratch_directory, generate_bytes(0, 8 * MIB)
    write_file(f"{source}/v1.bin", expected)
    code, output = cluster.run_import(source, "/corpus")
    assert code == 0, output
    if not IS_CONTROL:
        cluster.check_admin(
            "quota", "set", "--path", f"{cluster.mounts[0]}/corpus", "--bytes", 10 * MIB
        )
    os.link(f"{source}/v1.bin", f"{source}/latest.bin")
    log(*cluster.run_import(source, "/corpus"))
    actual = read_file(f"{cluster.mounts[0]}/corpus/v1.bin")
    if actual != expected:
        return (
            f"the complete, unchanged v1.bin was replaced by a file with {len(actual)} of"
            f" {len(expected)} bytes"
        )


run_scenario(check_import, mounts=1)
