# Bug: K76
"""On a full shard, open(O_TMPFILE) fails with ENOENT if the mount is paused for 0.8 s.

With --control, the mount is paused but the shard is not filled.
"""

import collections
import os
import signal
import time

from harness.calls import Call, call_with_timeout
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories, fill_shard

PAUSE_COUNT, PAUSE_DURATION = 25, 0.8


def check_unnamed_files(cluster):
    names = call_with_timeout(create_shard_directories, cluster.mounts[0], 2)
    directory = f"{cluster.mounts[0]}/{names[1]}"
    if not IS_CONTROL:
        call_with_timeout(fill_shard, directory)
    counts, deadline = (
        collections.Counter(),
        time.monotonic() + PAUSE_COUNT * (PAUSE_DURATION + 0.3),
    )

    def open_unnamed_file():
        os.close(os.open(directory, os.O_TMPFILE | os.O_RDWR))

    def open_unnamed_files():
        while time.monotonic() < deadline:
            counts[Call(open_unnamed_file).wait_for_outcome(30)] += 1

    call = Call(open_unnamed_files)
    for _ in range(PAUSE_COUNT):
        time.sleep(0.3)
        cluster.send_signal("mount-0", signal.SIGSTOP)
        time.sleep(PAUSE_DURATION)
        cluster.send_signal("mount-0", signal.SIGCONT)
    call.wait_for_outcome(40)
    log(dict(counts))
    if set(counts) != {"ok"}:
        return f"open(O_TMPFILE) in an existing directory: {dict(counts)}"


run_scenario(
    check_unnamed_files,
    drives_per_node=1,
    nodes=5,
    shards=2,
    mounts=1,
    settings={"shard_memory": "2MiB"},
)
