# Bug: K212
"""`scrub --wait` exits with 0, although it has skipped the drives of a node that is down.

--control stops no node.
"""

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"file": 3_000_000})
    if not IS_CONTROL:
        cluster.stop_nodes([4])
        assert wait_until(lambda: "is down" in cluster.format_status(), 60, 0.2)
    exit_status, output = cluster.log_admin("scrub --wait")
    if exit_status != (0 if IS_CONTROL else 1):
        return f"the scrub exited with {exit_status}: {output!r}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)
