# Bug: K405
"""Reads and writes through O_RDWR exceed the memory for copies of pages. No file of the host may
then hold their bytes. With --control, the descriptor is O_RDONLY.
"""

import os

from harness.files import generate_bytes, list_unnamed_files, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

MIB, FILE_MIB = 1 << 20, 72


def check_cluster(cluster):
    block = generate_bytes(405, MIB)
    write_file(f"{cluster.mounts[0]}/model", block * FILE_MIB)
    descriptor = os.open(f"{cluster.mounts[1]}/model", os.O_RDONLY if IS_CONTROL else os.O_RDWR)
    for index in range(FILE_MIB):
        assert os.pread(descriptor, MIB, index * MIB) == block
        if not IS_CONTROL:
            os.pwrite(descriptor, block, index * MIB)
    paths = list_unnamed_files(cluster.get_pid("mount-1"))
    if leaks := [os.readlink(path) for path in paths if block[:64] in read_file(path)]:
        return f"the host's files {leaks} hold bytes of the file"


run_scenario(check_cluster, nodes=5, drive_model="none")
