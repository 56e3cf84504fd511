# Bug: K125
"""Formats and creates a cluster again, loses three metadata drives, and supplies the first
filesystem's export.

--control supplies no export.
"""

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({f"old-{index}": 1000 for index in range(300)})
    cluster.restart_cluster()
    cluster.check_admin(f"metadata export {cluster.directory}/export")
    cluster.stop_cluster()
    for node in cluster.nodes:
        assert (
            cluster.run_binary(
                "format", "--force", "--config", cluster.get_config_path(node), timeout=60
            )[0]
            == 0
        )
    cluster.start_nodes(cluster.nodes)
    cluster.check_admin("create")
    cluster.start_mount()
    sizes = cluster.dataset.write_files({f"new-{index}": 1000 for index in range(20)})
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives([0, 1, 2])
    cluster.log_admin(
        "metadata recover --accept-loss"
        + ("" if IS_CONTROL else f" --from {cluster.directory}/export")
    )
    cluster.check_admin("metadata recover --accept-loss")  # Needed after a refusal.
    cluster.start_mount()
    bad_files = cluster.dataset.find_bad_files(sizes)
    if bad_files:
        return f"{len(bad_files)} of {len(sizes)} fsynced files are lost"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)
