# Bug: K123
"""Revokes, without --force, the certificate of a running node that is paused.

--control does not pause the node.
"""

import os
import re
import signal

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    output = cluster.run_binary(
        "credentials", "show", f"{cluster.directory}/node-configs/node-3.pem", timeout=10
    )[1]
    serial = re.search(r"serial (\w+)", output)[1]
    if not IS_CONTROL:
        os.kill(cluster.get_pid("node-3"), signal.SIGSTOP)
    code, _ = cluster.log_admin(f"credentials revoke {serial}")
    os.kill(cluster.get_pid("node-3"), signal.SIGCONT)
    cluster.log_admin("wait-healthy --timeout 15")
    if code == 0:
        return f"the revocation exits with {code}"


run_scenario(check_cluster, mounts=0, nodes=5, shards=1)
