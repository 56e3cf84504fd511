"""A rename replaces a file between its listing and its turn. The archive must have the new file."""

import os
import subprocess
import tarfile

from harness.calls import get_outcome, wait_until
from harness.commands import BINARY
from harness.files import MIB, generate_bytes, write_file
from harness.scenario import run_scenario

# More than `export` opens ahead of its output, and than its buffers hold.
DIRECTORY_COUNT = 600


def check_cluster(cluster):
    os.mkdir(root := f"{cluster.mounts[0]}/data")
    for index in range(DIRECTORY_COUNT):
        os.mkdir(f"{root}/{index}")
    write_file(f"{root}/latest", generate_bytes(0, MIB))
    old_descriptor = os.open(f"{root}/latest", os.O_PATH)
    command = [BINARY, "export", "--config", f"{cluster.directory}/mount.toml", "/data"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        # The listing is complete, and the full pipe holds the export among the directories.
        process.stdout.peek(1)
        write_file(f"{root}/temporary", b"new")
        os.rename(f"{root}/temporary", f"{root}/latest")
        assert wait_until(lambda: get_outcome(os.fstat, old_descriptor) == "ESTALE", 60)
        with tarfile.open(fileobj=process.stdout, mode="r|") as archive:
            files = {
                item.name: archive.extractfile(item).read() for item in archive if item.isreg()
            }
        process.stdout.read()
    if process.returncode or files != {"./latest": b"new"}:
        return f"export exited with {process.returncode}, and has the files {list(files)}"


run_scenario(check_cluster, nodes=5, mounts=1)
