# Bug: K3
"""After a power cut that destroys two voters, `status` names them and the command that restarts
their groups, and that command loses nothing.
"""

import time

from harness.calls import call_with_timeout
from harness.files import read_file, write_file
from harness.scenario import run_scenario


def check_cluster(cluster):
    write_file(f"{cluster.mounts[0]}/file", b"content")
    cluster.cut_power(range(5))
    addresses = [cluster.read_config(node)["node"]["address"] for node in range(5)]
    cluster.start_nodes(range(3))
    time.sleep(20)
    output = cluster.log_admin("status")[1]
    if not all(part in output for part in ("metadata recover --destroyed", *addresses[3:])):
        return "status does not name the missing nodes and the command"
    command = f"metadata recover --destroyed {','.join(addresses[3:])}"
    for suffix in ("", " --accept-loss"):
        code, output = cluster.log_admin(command + suffix)
        if code != 0:
            return output
    assert call_with_timeout(read_file, f"{cluster.mounts[1]}/file") == b"content"


run_scenario(check_cluster, drives_per_node=1, nodes=5, shards=1)
