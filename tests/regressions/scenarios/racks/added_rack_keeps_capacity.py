# Bug: K32
"""Two nodes in a new rack join four racks of four. The capacity falls by a third, so writes that
fitted before fail with ENOSPC while half of the drives' zones are empty.

--control adds the nodes to existing racks.
"""

import json
import os

from harness.calls import get_outcome, wait_until
from harness.cluster import log
from harness.commands import check_success
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

RACKS, ADDED_RACKS = [0, 1, 2, 3] * 4, [0, 1] if IS_CONTROL else [4, 4]


def get_capacity_mib(cluster):
    status = os.statvfs(cluster.mounts[0])
    return status.f_blocks * status.f_frsize // MIB


def add_nodes(cluster):
    """Follow docs/operations/nodes.md."""
    added_nodes = range(len(RACKS), len(RACKS + ADDED_RACKS))
    addresses = [*map(cluster.get_address, cluster.nodes)]
    addresses += [f"127.0.0.1:{7400 + node}" for node in added_nodes]
    lines = ['zone_size = "1MiB"', "shards = 1", "scale = 16", "[emulator]"]
    lines += ['drive_size = "64MiB"', 'metadata_drive_size = "64MiB"', "[node_settings]"]
    settings = cluster.read_config(0)["node_settings"]
    lines += [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
    for node, rack in enumerate(RACKS + ADDED_RACKS):
        lines += ["[[nodes]]", f"id = {node}", f'address = "{addresses[node]}"']
        lines += [f'rack = "rack-{rack}"', f'data_drives = ["{cluster.get_drive_path(node, 0)}"]']
        lines += [f'metadata_drive = "{cluster.get_drive_path(node, "metadata")}"']
    write_file(path := f"{cluster.scratch_directory}/cluster.toml", "\n".join(lines).encode())
    check_success(cluster.run_binary("init", "--config", path, "--output", cluster.directory))
    for node in added_nodes:
        os.makedirs(f"{cluster.directory}/nodes/{node}")
        check_success(cluster.run_binary("format", "--config", cluster.get_config_path(node)))
    cluster.start_nodes(added_nodes)


def check_cluster(cluster):
    old_capacity_mib = get_capacity_mib(cluster)
    cluster.dataset.write_files({f"old-{index}": 8 * MIB for index in range(10)})
    add_nodes(cluster)
    assert wait_until(lambda: get_capacity_mib(cluster) != old_capacity_mib, 30)
    cluster.wait_until_healthy()
    log(f"the capacity was {old_capacity_mib} MiB, and is {get_capacity_mib(cluster)} MiB")
    for used_mib in range(80, old_capacity_mib * 3 // 4, 8):
        outcome = get_outcome(cluster.dataset.write_files, {f"new-{used_mib}": 8 * MIB})
        if outcome != "ok":
            cluster.log_admin("status")
            return f"{outcome} at {used_mib} MiB, but {old_capacity_mib} MiB fitted on fewer nodes"


run_scenario(
    check_cluster,
    drive_size="64MiB",
    drives_per_node=1,
    mounts=1,
    nodes=len(RACKS),
    shards=1,
    racks=RACKS,
)
