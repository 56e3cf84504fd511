# Bug: K625
"""The status page and the metrics mask a path below a directory that an ACL closes to some users.

The directory has mode 755, and an ACL entry denies one group all access. With --control, its mode
is 750 instead.
"""

import json
import os
import urllib.request

from harness.calls import get_outcome, wait_until
from harness.commands import check_command
from harness.files import MIB, write_file
from harness.mount_requests import call_as_user
from harness.scenario import IS_CONTROL, run_scenario

UID, GID = 1001, 2001


def fetch_page(cluster, path):
    node = cluster.get_status()["cluster_map"]["leader"]
    address = cluster.read_config(node)["node"]["status_listen"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return opener.open(f"http://{address}/{path}").read().decode()


def check_cluster(cluster):
    os.chmod(cluster.directory, 0o755)
    parent = f"{cluster.mounts[0]}/projects"
    os.makedirs(directory := f"{parent}/secret-name/run")
    if IS_CONTROL:
        os.chmod(parent, 0o750)
    else:
        check_command("setfacl", "-m", f"g:{GID}:---", parent)
    assert call_as_user(UID, get_outcome, os.listdir, parent, groups=[GID]) == "EACCES"
    write_file(f"{directory}/model", os.urandom(16 * MIB))
    assert wait_until(lambda: json.loads(fetch_page(cluster, "status.json"))["bursts"], 60)
    return [
        f"/{path} shows /projects/secret-name/run, although user {UID} may not list /projects"
        for path in ("status.json", "metrics")
        if "secret-name" in fetch_page(cluster, path)
    ]


run_scenario(check_cluster, nodes=5, mounts=1)
