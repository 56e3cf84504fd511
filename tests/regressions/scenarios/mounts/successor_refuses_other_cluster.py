# Bug: K607
"""A new worker must not continue the descriptors of one cluster on another.

`mount.toml` is replaced by that of a second cluster while a job has a file open. The worker is then
upgraded, or killed with `--kill`. The control leaves the file unchanged.
"""

import os
import sys

from harness.calls import get_outcome
from harness.cluster import Cluster, log
from harness.files import read_file, read_text, write_file
from harness.scenario import DEFAULT_FLAGS, IS_CONTROL, create_cluster, run_scenario

FLAGS = {"nodes": 5, "mounts": 1}
OWN_CONTENT, OTHER_CONTENT = b"log of the first cluster", b"fsynced dataset of the second cluster"


def check_clusters(cluster: Cluster, other_cluster: Cluster) -> list[str]:
    write_file(own_path := f"{cluster.mounts[0]}/job.log", OWN_CONTENT)
    write_file(other_path := f"{other_cluster.mounts[0]}/dataset", OTHER_CONTENT)
    assert os.stat(own_path).st_ino == os.stat(other_path).st_ino
    descriptor = os.open(own_path, os.O_RDWR)
    if not IS_CONTROL:
        # The paths of the credentials are relative to the file.
        text = read_text(f"{other_cluster.directory}/mount.toml")
        text = text.replace('credentials = "', f'credentials = "{other_cluster.directory}/')
        write_file(f"{cluster.directory}/mount.toml", text.encode())
    if "--kill" in sys.argv:
        cluster.kill_worker()
    else:
        log("`upgrade mount` returned", cluster.run_binary("upgrade", "mount", cluster.mounts[0]))

    violations = []
    try:
        if (content := os.pread(descriptor, 100, 0)) != OWN_CONTENT:
            violations.append(f"the descriptor of job.log reads {content}, expected {OWN_CONTENT}")
        os.pwrite(descriptor, b"STEP 1000 ", 0)
        os.fsync(descriptor)
    except OSError as error:
        log(f"the descriptor fails with {error}")
    log("close returned", get_outcome(os.close, descriptor))
    if (content := read_file(other_path)) != OTHER_CONTENT:
        violations.append(f"a write to job.log changed the other cluster's dataset to {content}")
    return violations


def check_cluster(cluster: Cluster) -> list[str]:
    os.mkdir(directory := f"{cluster.scratch_directory}/other")
    other_cluster = Cluster(directory, cluster.launcher, cluster.binary, FLAGS["nodes"], 1)
    try:
        create_cluster(other_cluster, DEFAULT_FLAGS | FLAGS, None, (), False)
        return check_clusters(cluster, other_cluster)
    finally:
        other_cluster.remove_cluster()


run_scenario(check_cluster, **FLAGS)
