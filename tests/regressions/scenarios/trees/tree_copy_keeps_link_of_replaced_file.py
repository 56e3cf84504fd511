# Bug: K634
"""`tree copy` gives each name the content of that name in the source.

Two names in the source are links to one file. While earlier files are being copied, a program
replaces the name that is listed first, by `rename`. The other name never changes, so its copy must
have the old content, or the command must fail. `--control` omits the replacement.
"""

import os
import subprocess

from harness.calls import wait_until
from harness.cluster import log
from harness.commands import BINARY
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

OLD_CONTENT, NEW_CONTENT = b"version 1", b"version 2, of the replaced name only"


def check_copy(cluster):
    source, destination = f"{cluster.scratch_directory}/source", f"{cluster.mounts[0]}/copy"
    os.mkdir(source)
    # They have lower inode numbers, so they are copied first.
    for index in range(3000):
        write_file(f"{source}/sample-{index}", b"x" * (MIB // 16))
    pairs = [(f"{index}-a", f"{index}-b") for index in range(16)]
    for first, second in pairs:
        write_file(f"{source}/{first}", OLD_CONTENT)
        os.link(f"{source}/{first}", f"{source}/{second}")
    with subprocess.Popen([BINARY, "tree", "copy", source, destination]) as process:
        assert wait_until(lambda: os.path.isdir(destination) and os.listdir(destination), 60, 0.005)
        # The command orders the links of an inode arbitrarily, so each pair has a chance of 1/2.
        for index, pair in enumerate([] if IS_CONTROL else pairs):
            write_file(f"{source}/.temporary", NEW_CONTENT)
            os.rename(f"{source}/.temporary", f"{source}/{pair[index % 2]}")
    log(f"`tree copy` exited with {process.returncode}")
    unchanged_names = [pair[1 - index % 2] for index, pair in enumerate(pairs)]
    wrong_names = [
        name
        for name in unchanged_names
        if os.path.exists(path := f"{destination}/{name}") and read_file(path) != OLD_CONTENT
    ]
    if wrong_names:
        return (
            f"{wrong_names} have the content of another file, which they never had in the source; "
            f"the exit status was {process.returncode}"
        )


run_scenario(check_copy, shards=1, drive_size="64MiB", drive_model="none")
