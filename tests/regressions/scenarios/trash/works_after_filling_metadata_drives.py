# Bug: K62
"""Once the trash alone has filled the metadata drives to 3/4, it keeps nothing although it is then
empty.

Files with large attributes are created and deleted until the trash is purged. With --control the
loop ends before that.
"""

import os
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 5 if IS_CONTROL else 100
FILES_PER_ROUND = 6
IDLE_SECONDS = 20


def check_trash(cluster):
    root, entry_count = cluster.mounts[0], 0
    for _ in range(ROUND_COUNT):
        for _ in range(FILES_PER_ROUND):
            os.mknod(f"{root}/temporary")
            os.setxattr(f"{root}/temporary", "user.data", os.urandom(60_000))
            os.unlink(f"{root}/temporary")
        time.sleep(1.5)
        previous_count, entry_count = entry_count, cluster.get_status()["trash"]["entry_count"]
        if entry_count < previous_count:
            print(f"the trash fell from {previous_count} to {entry_count} entries")
            break
    time.sleep(IDLE_SECONDS)
    write_file(f"{root}/result", b"data")
    os.unlink(f"{root}/result")
    time.sleep(2)
    exit_status, output = cluster.run_admin("trash", "restore", f"{root}/result")
    status = cluster.get_status()
    print(
        output,
        status["health"],
        status["problems"],
        [shard["memory_bytes"] for shard in status["shards"]],
    )
    return ["a file that was deleted 2 s ago from an empty filesystem cannot be restored"] * (
        exit_status != 0
    )


run_scenario(check_trash)
