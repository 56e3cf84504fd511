# Bug: K73
"""An O_PATH descriptor of an existing file cannot be reopened if another mount has just renamed
that file.
"""

import os

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 10


def test_reopen(cluster):
    mount, renaming_mount = cluster.mounts[0], cluster.mounts[0 if IS_CONTROL else 1]
    results = []
    for index in range(ROUND_COUNT):
        write_file(f"{mount}/temporary{index}", b"data")
        os.stat(f"{mount}/temporary{index}")
        os.rename(f"{renaming_mount}/temporary{index}", f"{renaming_mount}/final{index}")
        descriptor = os.open(f"{mount}/final{index}", os.O_PATH)
        results.append(get_outcome(read_file, f"/proc/self/fd/{descriptor}"))
    print(results)
    if failures := [result for result in results if result != "ok"]:
        return (
            f"{len(failures)} of {ROUND_COUNT} opens of an existing file failed with {failures[0]}"
        )


run_scenario(test_reopen, nodes=6)
