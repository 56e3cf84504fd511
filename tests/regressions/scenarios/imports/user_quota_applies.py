# Bug: K178
"""`import` ignores the byte and inode limits of the files' owner, and exits with 0.

--control puts the same limits on the destination directory.
"""

import os

from harness.cluster import log
from harness.files import generate_bytes, write_file
from harness.scenario import IS_CONTROL, run_scenario

UID = 1042


def check_cluster(cluster):
    for index in range(20):
        write_file(path := f"{cluster.scratch_directory}/{index}", generate_bytes(index, 1_000_000))
        os.chown(path, UID, UID)
    os.mkdir(destination := cluster.dataset.get_path("corpus"))
    subject = f"--path {destination}" if IS_CONTROL else f"--user {UID}"
    cluster.check_admin(f"quota set {subject} --bytes 2MB --inodes 5")
    exit_status, output = cluster.run_import(cluster.scratch_directory, "/corpus")
    log(output[-200:])
    cluster.log_admin("quota list")
    sizes = [entry.stat().st_size for entry in os.scandir(destination)]
    if sum(sizes) > 2_000_000 or len(sizes) > 5:
        return (
            f"import exited with {exit_status}, and stored {sum(sizes)} bytes in {len(sizes)} "
            "files under limits of 2000000 bytes and 5 inodes"
        )


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)
