# Bug: K886
"""Relative calls on a healthy shard do not keep waiting for the shard of a distant ancestor.

Only the first one may wait. The control keeps all nodes running.
"""

import os
import time

from harness.cluster import log
from harness.files import write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories, get_shard, select_shard_quorum

SHARD_COUNT, MAX_DURATION_SECONDS = 4, 3


def check_cluster(cluster) -> list[str]:
    mount, isolated_mount = cluster.mounts[0], start_isolated_mount(cluster)
    names = create_shard_directories(mount, SHARD_COUNT)
    nodes, shard = select_shard_quorum(cluster)
    os.makedirs(f"{mount}/{names[0]}/project/job/work")
    os.rename(f"{mount}/{names[0]}/project", f"{mount}/{names[shard]}/project")
    path = f"{names[shard]}/project/job/work"
    write_file(f"{mount}/{path}/0", b"data")
    assert {get_shard(f"{mount}/{path}/{name}") for name in ("0", ".", "..", "../..")} == {0}
    known, unknown = (os.open(f"{root}/{path}", os.O_RDONLY) for root in (mount, isolated_mount))
    cluster.kill_nodes([] if IS_CONTROL else nodes)
    time.sleep(12)
    calls = {
        "a known caller's rename": lambda index: os.rename(
            str(index), str(index + 1), src_dir_fd=known, dst_dir_fd=known
        ),
        "an unknown caller's stat": lambda _: os.stat("3", dir_fd=unknown),
    }
    violations = []
    for name, call in calls.items():
        durations = []
        for index in range(3):
            time.sleep(1.2)
            start_time = time.monotonic()
            call(index)
            durations.append(round(time.monotonic() - start_time, 2))
        log(name, durations)
        if min(durations) > MAX_DURATION_SECONDS:
            violations.append(f"{name} took {durations} s, although only shard {shard} is down")
    return violations


run_scenario(check_cluster, mounts=1, shards=SHARD_COUNT)
