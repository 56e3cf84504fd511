# Bug: K76
"""A shard that has just reached shard_memory refuses hard links to its files, although it accepts
new files.

With --control, the shard is not filled.
"""

import os

from harness.calls import Call, call_with_timeout
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories, fill_shard


def check_link(cluster):
    names = call_with_timeout(create_shard_directories, cluster.mounts[0], 2)
    directory = f"{cluster.mounts[0]}/{names[1]}"
    call_with_timeout(write_file, f"{directory}/old", b"data")
    if not IS_CONTROL:
        call_with_timeout(fill_shard, directory)
    outcome = Call(os.link, f"{directory}/old", f"{directory}/old_link").wait_for_outcome(30)
    call_with_timeout(write_file, f"{directory}/new", b"data")
    call_with_timeout(os.link, f"{directory}/new", f"{directory}/new_link")
    if outcome != "ok":
        return (
            f"link of an existing file returned {outcome}, while a new file and a link to it"
            " succeeded"
        )


run_scenario(
    check_link, drives_per_node=1, nodes=5, shards=2, mounts=1, settings={"shard_memory": "2MiB"}
)
