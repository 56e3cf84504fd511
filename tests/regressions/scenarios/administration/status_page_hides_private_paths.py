# Bug: K408
"""`/metrics` and `/status.json` have no authentication, so they may name only public paths."""

import json
import os
import urllib.request

from harness.calls import wait_until
from harness.files import MIB, write_file
from harness.scenario import run_scenario

PARENT_MODES = {"public": 0o755, "private": 0o700, "unlisted": 0o711, "group": 0o750}


def fetch_page(cluster, path):
    node = cluster.get_status()["cluster_map"]["leader"]
    address = cluster.read_config(node)["node"]["status_listen"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return opener.open(f"http://{address}/{path}").read().decode()


def list_directories(cluster):
    bursts = json.loads(fetch_page(cluster, "status.json"))["bursts"]
    return {burst["directory"] for burst in bursts}


def check_cluster(cluster):
    os.chmod(cluster.mounts[0], 0o755)
    expected = {"/public/project/run"}
    for name, mode in PARENT_MODES.items():
        parent = f"{cluster.mounts[0]}/{name}"
        os.makedirs(directory := f"{parent}/{'project' if name == 'public' else 'secret'}/run")
        os.chmod(parent, mode)
        write_file(f"{directory}/model", os.urandom(16 * MIB))
        if name != "public":
            expected.add(f"/{name}/<inode {os.stat(directory).st_ino}>")
    if not wait_until(lambda: list_directories(cluster) == expected, 30):
        return f"the page lists {list_directories(cluster)}, expected {expected}"
    metrics = fetch_page(cluster, "metrics")
    if "secret" in metrics or not all(f'directory="{path}"' in metrics for path in expected):
        return f"the metrics have {[line for line in metrics.splitlines() if 'burst_' in line]}"


run_scenario(check_cluster, drives_per_node=1, mounts=1, nodes=10, shards=2)
