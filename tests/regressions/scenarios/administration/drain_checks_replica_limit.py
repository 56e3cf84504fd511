# Bug: K169
"""`drain` accepts a node whose voters do not fit on the other metadata drives, and never ends.

--control has so few shards that five nodes can hold them.
"""

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.wait_until_healthy()
    if cluster.log_admin("drain --node 5 --dry-run")[0]:
        return None
    exit_status, output = cluster.log_admin("drain --node 5 --wait", timeout=120)
    cluster.log_admin("list-nodes")
    if exit_status:
        return f"after 120 s: {output.splitlines()[-1]}; status: {cluster.format_status()}"


run_scenario(check_cluster, mounts=1, nodes=6, shards=33 if IS_CONTROL else 40)
