# Bug: K155
"""While a node is down, `credentials revoke` needs --force, which also disables the checksum. A
mistyped serial is then reported as revoked, and the intended credentials keep their access.

--control stops no node, so --force is not needed.
"""

import re
import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    _, output = cluster.run_binary("credentials", "show", f"{cluster.directory}/mount.pem")
    serial = int(re.search(r"serial (\w+)", output)[1], 16)
    if not IS_CONTROL:
        cluster.kill_nodes([4])
        exit_status, output = cluster.log_admin(f"credentials revoke {serial:016x}")
        assert exit_status and "--force" in output, output
    flags = "" if IS_CONTROL else "--force"
    exit_status, output = cluster.log_admin(f"credentials revoke {serial ^ 1 << 40:016x} {flags}")
    time.sleep(3)
    cluster.dataset.write_files({"file": 1000})
    if exit_status == 0:
        return f"{output} The holder of {serial:016x} can still write."


run_scenario(check_cluster, mounts=1, nodes=6, shards=1)
