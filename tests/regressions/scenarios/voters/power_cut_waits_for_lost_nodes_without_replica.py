# Bug: K685
"""Two nodes that failed and were rebuilt earlier keep the cluster from starting.

Two nodes without a replica fail. Both are declared lost and rebuilt, but not removed. Later, a
power cut costs two voters of the cluster map their metadata drives. Three voters are intact.

With --control, only one node has failed earlier.
"""

from harness.calls import Call, wait_until
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

TIMEOUT = 45


def check_restart(cluster):
    cluster.dataset.write_tree("directory", 16, 300_000)
    status = cluster.get_status()
    map_voters = status["cluster_map"]["voters"]
    voters = map_voters + status["shards"][0]["voters"]
    failed_nodes = [node for node in cluster.nodes if node not in voters][: 2 - IS_CONTROL]
    running_nodes = [node for node in cluster.nodes if node not in failed_nodes]
    cluster.kill_nodes(failed_nodes)

    def is_rebuilt():
        output = cluster.run_admin("status")[1]
        return output.count("is lost") == len(failed_nodes) and "nothing pending" in output

    if not wait_until(is_rebuilt, 90):
        raise RuntimeError(f"nodes {failed_nodes} were not rebuilt within 90 s")
    cluster.log_admin("status")
    cluster.cut_power(running_nodes)
    for node in map_voters[:2]:
        cluster.format_drive(node, "metadata")
    cluster.start_nodes(running_nodes)
    outcome = Call(write_file, f"{cluster.mounts[0]}/file", b"data").wait_for_outcome(TIMEOUT)
    cluster.log_admin("status")
    if outcome != "ok":
        return f"with three intact voters, a creation is {outcome} after {TIMEOUT} s"
    if bad_files := cluster.dataset.count_bad_files():
        return f"bad files: {bad_files}"


run_scenario(
    check_restart,
    nodes=14,
    drives_per_node=1,
    drive_size="64MiB",
    metadata_drive_size="16MiB",
    shards=1,
    settings={"grace_period": "5s"},
)
