# Bug: K57
"""`import` replaces hard links of one inode through one temporary name, so names receive each
other's bytes.

The first version of a dataset has pairs of identical files that are hard-linked. In the second
version all files differ. With --control the first version has no hard links.
"""

import os

from harness.commands import check_command, check_success
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT = 200
FILE_BYTES = 8192
MAX_RUN_COUNT = 10


def create_content(name):
    return name.encode().ljust(FILE_BYTES, b".")


def create_archive(cluster, version):
    source = f"{cluster.scratch_directory}/version-{version}"
    os.mkdir(source)
    for index in range(FILE_COUNT):
        path = f"{source}/shard-{index:03}"
        if version == 2:
            write_file(path, create_content(f"shard-{index:03}"))
        elif index % 2 and not IS_CONTROL:
            os.link(f"{source}/shard-{index - 1:03}", path)
        else:
            write_file(path, b"old")
    check_command("tar", "--sort=name", "-cf", f"{source}.tar", "-C", source, ".")
    return f"{source}.tar"


def check_replacement(cluster):
    check_success(cluster.run_import(create_archive(cluster, 1), "/dataset"))
    archive, violations = create_archive(cluster, 2), []
    names = [f"shard-{index:03}" for index in range(FILE_COUNT)]
    for run_index in range(MAX_RUN_COUNT):
        exit_status, output = cluster.run_import(archive, "/dataset")
        contents = {name: read_file(f"{cluster.mounts[0]}/dataset/{name}") for name in names}
        wrong_names = [
            name
            for name in names
            if contents[name] != create_content(name)
            and (exit_status == 0 or contents[name] != b"old")
        ]
        print(
            f"run {run_index}: exit status {exit_status}, {len(wrong_names)} wrong files:",
            [(name, contents[name][:9]) for name in wrong_names[:3]],
            output.splitlines()[-1],
        )
        if wrong_names:
            violations.append(
                f"{len(wrong_names)} files have wrong bytes after run {run_index} with exit status"
                f" {exit_status}"
            )
        if exit_status == 0:
            return violations
    return [*violations, f"the import still fails after {MAX_RUN_COUNT} runs"]


run_scenario(check_replacement)
