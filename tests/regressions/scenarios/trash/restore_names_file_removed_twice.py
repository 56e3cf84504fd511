# Bug: K215
"""`trash restore --all` returns the later of two removed files with one name, and exits with 0
without naming the earlier one.

--control gives the two files different names.
"""

import os

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    os.mkdir(directory := cluster.dataset.get_path("run"))
    for name, data in [("model.pt", b"trained"), ("new.pt" if IS_CONTROL else "model.pt", b"new")]:
        write_file(f"{directory}/{name}", data)
        os.unlink(f"{directory}/{name}")
    exit_status, output = cluster.log_admin(f"trash restore {directory} --all")
    if exit_status and "left out" in output and "model.pt" in output:
        cluster.check_admin(f"trash restore {directory}/model.pt --as earlier.pt")
    contents = {read_file(entry.path) for entry in os.scandir(directory)}
    if contents != {b"trained", b"new"}:
        return f"the restore exited with {exit_status}, said {output!r}, and returned {contents}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)
