# Bug: K625
"""A path that the status page has shown is masked soon after a `chmod` or a new ACL."""

import os
import urllib.request

from harness.calls import wait_until
from harness.commands import check_command
from harness.files import MIB, write_file
from harness.scenario import run_scenario

# Half of the time for which a node keeps a name.
TIMEOUT = 30


def check_cluster(cluster):
    os.chmod(cluster.mounts[0], 0o755)
    os.makedirs(directory := f"{(parent := f'{cluster.mounts[0]}/projects')}/secret-name/run")
    address = cluster.read_config(0)["node"]["status_listen"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def is_shown(text):
        write_file(f"{directory}/model", os.urandom(16 * MIB))
        page = opener.open(f"http://{address}/metrics").read().decode()
        return text in page and ("secret" in text or "secret" not in page)

    for command, expected in [
        ("setfacl -m u:1001:rx", "/projects/secret-name/run"),
        ("chmod 700", "/projects/<inode"),
        ("chmod 755", "/projects/secret-name/run"),
        ("setfacl -m u:1001:x", "/projects/<inode"),
    ]:
        check_command(f"{command} {parent}")
        if not wait_until(lambda text=expected: is_shown(text), TIMEOUT, 1):
            return f"the metrics lack {expected!r} {TIMEOUT} s after `{command}`"


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")
