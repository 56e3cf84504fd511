"""A read through O_RDWR exceeds the memory for copies of pages. No file of the host may then hold
the bytes that it has read. With --control, the descriptor is O_RDONLY.
"""

import glob
import os

from harness.files import generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

MIB, FILE_MIB = 1 << 20, 72


def list_unnamed_files(pid):
    paths = filter(os.path.isfile, glob.glob(f"/proc/{pid}/fd/*"))
    return [path for path in paths if os.stat(path).st_nlink == 0]


def check_cluster(cluster):
    block = generate_bytes(405, MIB)
    write_file(f"{cluster.mounts[0]}/model", block * FILE_MIB)
    descriptor = os.open(f"{cluster.mounts[1]}/model", os.O_RDONLY if IS_CONTROL else os.O_RDWR)
    for index in range(FILE_MIB):
        assert os.pread(descriptor, MIB, index * MIB) == block
    paths = list_unnamed_files(cluster.get_pid("mount-1"))
    if leaks := [os.readlink(path) for path in paths if block[:64] in read_file(path)]:
        return f"the host's files {leaks} hold bytes of the file"


run_scenario(check_cluster, nodes=5, drive_model="none")
