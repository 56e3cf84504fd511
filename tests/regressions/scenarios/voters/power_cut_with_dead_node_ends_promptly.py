# Bug: K20
"""After a power cut that destroys one node, calls continue within 30 s, whatever
`peer_boot_timeout` says.
"""

from harness.calls import Call
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.cut_power(range(5))
    cluster.start_nodes(range(5 if IS_CONTROL else 4))
    outcome = Call(write_file, f"{cluster.mounts[0]}/file", b"").wait_for_outcome(30)
    if outcome != "ok":
        return f"with four of five nodes running, a creation is {outcome} after 30 s"


run_scenario(check_cluster, drives_per_node=1, nodes=5, settings={"peer_boot_timeout": "3m"})
