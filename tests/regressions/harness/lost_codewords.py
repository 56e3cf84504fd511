"""Makes a codeword undecodable until a node returns."""

import time

from harness.calls import wait_until


def lose_codeword(cluster):
    """Stop a node of the widest segment, and corrupt two other columns. Return that node."""
    time.sleep(3)
    columns = max(cluster.list_segments().values(), key=len)
    cluster.restart_cluster()
    node = columns[2].node
    cluster.stop_nodes([node])
    for column in columns[:2]:
        cluster.inject_fault(column.node, 0, f"bit-flip:{column.zone}:20:{100 * column.node}")
    assert wait_until(lambda: cluster.get_status()["lost_bytes"], 90, 1)
    return node
