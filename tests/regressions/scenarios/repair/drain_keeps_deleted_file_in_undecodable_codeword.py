# Bug: K242
"""On ten nodes, a codeword of several files gets three corrupt blocks, and all files are deleted. A
healthy node is drained and removed. After a restore, a file that was readable is damaged too.

--control does not delete the files.
"""

import os
import time
from collections import Counter

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def find_filled_segment(cluster):
    """Return the columns of a segment of full width that has data in the blocks to corrupt."""
    try:
        file_counts = Counter(
            tuple(columns)
            for name in cluster.dataset.sizes
            for columns in cluster.list_segments([name]).values()
            if len(columns) == 10
        )
    except RuntimeError:  # The cleaner has moved a file.
        return None
    return next((columns for columns, count in file_counts.items() if count >= 24), None)


def check_cluster(cluster):
    dataset, columns = cluster.dataset, None
    while not columns:
        sizes = {f"tree/{len(dataset.sizes) + index}": 30_000 for index in range(32)}
        dataset.write_files(sizes, thread_count=32)
        time.sleep(8)  # The cleaner merges the segments.
        columns = find_filled_segment(cluster)
    cluster.restart_cluster()
    for column in columns[:3]:
        for block in [2, 5, 11]:
            fault = f"bit-flip:{column.zone}:{block}:{100 * column.node}"
            cluster.inject_fault(column.node, 0, fault)
    cluster.check_admin("scrub")
    assert wait_until(lambda: cluster.get_status()["lost_bytes"], 60, 1)
    time.sleep(5)
    bad_names = set(dataset.find_bad_files(dataset.sizes))
    if not IS_CONTROL:
        for name in dataset.sizes:
            os.unlink(dataset.get_path(name))
    node = columns[6].node
    if cluster.log_admin(f"drain --node {node} --wait", 15)[0] == 0:
        cluster.stop_nodes([node])
        assert wait_until(lambda: cluster.run_admin(f"remove --node {node}")[0] == 0, 30)
    cluster.log_admin(f"trash restore {dataset.get_path('tree')} --all")
    sizes = {name: size for name, size in dataset.sizes.items() if name not in bad_names}
    if bad_files := dataset.find_bad_files(sizes):
        return f"readable before the drain: {bad_files}"


run_scenario(check_cluster, mounts=1, nodes=10, drives_per_node=1, shards=1)
