# Bug: K631
"""A directory is replaced by a file while `export --since` runs. After one more export, of the idle
tree, the archives must restore that file.

The export takes a directory's version from its parent's listing, and its names from a later
listing. --control makes the replacement before the export.
"""

import glob
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness.calls import wait_until
from harness.cluster import log
from harness.commands import BINARY, check_command, run_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.trees import list_differences

# Their listings separate the listing of /data from that of /data/runs/latest's parent.
DIRECTORY_COUNT = 3000
TAR_FLAGS = (
    "--incremental --delay-directory-restore --acls --xattrs --xattrs-include='*' --numeric-owner"
)


def check_cluster(cluster):
    root, scratch = f"{cluster.mounts[0]}/data", cluster.scratch_directory
    config = f"--config {cluster.directory}/mount.toml"
    os.makedirs(f"{root}/runs/job/latest")
    write_file(f"{root}/runs/job/latest/rank-0", b"old checkpoint")
    os.mkdir(f"{root}/runs/a-corpus")
    names = [f"{root}/runs/a-corpus/{index:0100}/part" for index in range(DIRECTORY_COUNT)]
    list(ThreadPoolExecutor(16).map(os.makedirs, names))
    # More siblings than the export lists in advance.
    for index in range(40):
        write_file(f"{root}/runs/b-{index}", b"")

    def replace_directory():
        shutil.rmtree(f"{root}/runs/job/latest")
        write_file(f"{root}/runs/job/latest", b"new checkpoint")

    def format_export(index):
        since = f"--since {scratch}/{index - 1}.manifest" if index else ""
        manifest = f"--manifest {scratch}/{index}.manifest"
        return f"exec {BINARY} export {config} /data {since} {manifest} > {scratch}/{index}.tar"

    log(check_command(format_export(0)))
    if IS_CONTROL:
        replace_directory()
    with subprocess.Popen(format_export(1), shell=True) as process:
        # The temporary manifest grows during the walk. The pause stands for a large tree.
        assert wait_until(
            lambda: any(map(os.path.getsize, glob.glob(f"{scratch}/.tmp*"))), 60, 0.001
        )
        process.send_signal(signal.SIGSTOP)
        if not IS_CONTROL:
            replace_directory()
        process.send_signal(signal.SIGCONT)
    assert process.returncode == 0
    for index in 2, 3:
        log(check_command(format_export(index)))

    os.mkdir(f"{scratch}/restored")
    for index in range(4):
        archive = f"{scratch}/{index}.tar"
        log(index, run_command(f"tar {TAR_FLAGS} -xpf - -C {scratch}/restored < {archive}"))
        log(index, run_command(f"{BINARY} import {config} --incremental - /restored < {archive}"))
    copies = f"{scratch}/restored", f"{cluster.mounts[0]}/restored"
    return [
        text for copy in copies for text in list_differences(f"{copy}/runs/job", f"{root}/runs/job")
    ]


run_scenario(check_cluster, nodes=5, mounts=1)
