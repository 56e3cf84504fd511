# Bug: K59
"""An interrupted `import` that fits its quota can never be resumed, because its incomplete file is
kept.

With --control the import is not interrupted.
"""

import os
import tarfile

from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES = 80 * MIB
RUN_COUNT = 3


def check_resumption(cluster):
    os.mkdir(root := f"{cluster.mounts[0]}/team")
    cluster.check_admin("quota", "set", "--path", root, "--bytes", "100MiB")
    path, member = f"{cluster.scratch_directory}/model.tar", tarfile.TarInfo("weights")
    member.size = FILE_BYTES
    archive = member.tobuf() + b"x" * FILE_BYTES + bytes(2 * tarfile.BLOCKSIZE)
    if not IS_CONTROL:
        write_file(path, archive[: FILE_BYTES // 2])
        cluster.run_import(path, "/team")
    write_file(path, archive)
    for _ in range(RUN_COUNT):
        exit_status, output = cluster.run_import(path, "/team")
        if exit_status == 0:
            return []
    print(output)
    return [
        f"80 MiB do not fit a limit of 100 MiB in {RUN_COUNT} runs; the directory has"
        f" {sorted(os.listdir(root))}"
    ]


run_scenario(check_resumption)
