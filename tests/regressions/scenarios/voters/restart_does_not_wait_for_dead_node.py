# Bug: K20
"""With the default peer_boot_timeout, a restart of the whole cluster without one node blocks all
calls for 3 minutes. The control restarts every node.
"""

import concurrent.futures

from harness.calls import start_thread
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    write_file(f"{cluster.mounts[0]}/file", b"content")
    for node in range(5):
        cluster.kill_process(f"node-{node}")
    for node in range(5 if IS_CONTROL else 4):
        cluster.start_node(node)
    future = start_thread(read_file, f"{cluster.mounts[1]}/file")
    if concurrent.futures.wait([future], 90).not_done:
        return "with four of five nodes running, a read still waits after 90 s"
    assert future.result() == b"content"


run_scenario(check_cluster, drive_size="64MiB", nodes=5, settings={"peer_boot_timeout": "3m"})
